# A proxy's 407 for one destination blocks all new connections

**Found by** an independent test of the fixes of reads and connections (a model).

**How it showed.** After another site's gateway restarted, S3 downloads still failed after 64 s (2 of 2 runs).

**Cause, from reading.** Since 7bc4ee3 all destinations share one backoff, whose only login the denied one takes.

**Status: open.** It is a regression from 8986a49. No fix has been tried yet.

**Test.** `test/reproductions/hang/denied_destination_blocks_all_proxy_connections.py`, an expected failure.
