# A fetch fills its proxy with optional connections, and fails

**Found by** a tester (a model), with tinyproxy and `MaxClients 48`. Its script was `idle_sessions_fill_proxy_and_fail_fetch.py`.

**How it showed.** A lone fetch of three collections could not connect to a store or key holder, and exited 4 after 60 s without progress.

**Cause.** Sessions opened up to 512 connections whatever the route, and idle ones kept them for 90 s. A dial that waited for the proxy freed none.

**Fix.** An idle session closes after 5 s. That ended the failure, but running sessions still blocked other dials: with 36 clients, 600 MB took 46 s on a link that needs 20.
So when a dial through a proxy fails or takes 2 s, the pool dials a server that is answering. If that fails too, each session closes half of its data connections,
and the pool keeps that size for 5 minutes. The same fetch then took 23 s, and a restore through 40 clients 2 s instead of 11 (one run each).
Shrinking at every slow dial was rejected, because one site that is down would then throttle the transfers with all others.

**Test.** `TestSessionThatFillsAProxyLeavesRoomForOtherRequests` and `TestPoolFreesConnectionsOnlyWhenAWorkingServerCannotBeDialed`.

**Cost.** One more handshake in 2 s while dials through a proxy fail. A proxy that admits fewer than two connections for each peer in use is still too small.
