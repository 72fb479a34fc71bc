# A proxy's 407 for one destination blocks all new connections

**Found by** an independent test of the fixes of reads and connections (a model).

**How it showed.** After another site's gateway restarted, S3 downloads still failed after 64 s (2 of 2 runs).

**Cause.** Since 7bc4ee3 all destinations shared one backoff, whose only login the denied one took.

**Fix.** Destinations whose last login the proxy refused share a second backoff. One backoff for each destination was
rejected: a wrong password would cause a failed login for each of them at every interval.

**Cost.** A wrong password causes up to twice as many failed logins.

**Limit, from reading.** A destination whose login is refused by mistake competes with the denied ones until it
gets a login, or the node restarts.

**Tests.** `TestDeniedDestinationDoesNotBlockOthers`, which fails without the fix, and
`test/reproductions/hang/denied_destination_blocks_all_proxy_connections.py`.
