# A proxy's later 407 for one destination blocks all new connections

**Found by** an independent test of the clients (a model).

**How it showed.** A proxy began to deny a destination that it had allowed. After another site's gateway restarted, downloads
from it failed for over 60 s.

**Cause.** A destination that had once been accepted stayed in the backoff of the accepted ones, and took its only login.

**Fix.** The last answer for a destination selects its backoff. From reading: one that is refused by mistake [competes with
the denied ones](denied_destination_blocks_all_proxy_connections.md), also if it was accepted before.

**Tests.** `TestLaterDenialDoesNotBlockOthers`, and `test/reproductions/hang/later_denial_blocks_all_proxy_connections.py`.
