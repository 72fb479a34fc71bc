# A proxy's restart after one denial blocks all new connections

**Found by** an independent test of the clients (a model).

**How it showed.** After one 407 and a later restart of the proxy, a gateway opened no connection for over 60 s.

**Cause.** A dial that got no answer used the only login of the backoff, and doubled its delay.

**Fix.** Such a dial returns its login after one second.

**Tests.** `TestUnansweredDialDoesNotUseTheLogin`, and
`test/reproductions/hang/proxy_restart_after_denial_blocks_all_connections.py`.
