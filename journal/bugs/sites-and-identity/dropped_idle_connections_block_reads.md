# Idle connections that a firewall has dropped block reads for 90 s

**Found by** a tester (a model), whose relay in front of a gateway silently dropped its open connections once. Its script was `dropped_idle_connections_block_reads_for_90_seconds.py`.

**How it showed.** Each S3 read of a small object from one origin got 503 for 90 s, although all nodes were healthy.

**Cause.** The pool held up to 64 idle connections to the origin. Each attempt took the next dead one, and waited 10 s for it.

**Fix.** A request that fails after 2 s or more without a response closes its target's idle connections.

**Test.** `TestOneUnansweredRequestClosesTheIdleConnections`.

**Cost.** After a slow server has made one request time out, the next ones need new handshakes.
