# A direct connection to one site disables the proxy for all others

**Found by** a tester (a model), with a firewall that permits one partner site, and an `HTTPS_PROXY` that reaches all. Its script was `direct_route_to_one_site_disables_proxy.py`.

**How it showed.** A fetch that began at the partner asked the proxy for no store for a minute, and exited 4.

**Cause.** The dialer kept one history for all other sites, and tried no detour for a minute after a direct connection to any of them.

**Fix.** Only a direct connection to the same address rules out the detours. One to another address lengthens the direct attempt's head start to 2 s.

**Test.** `TestDirectRouteToOneSiteLeavesTheDetoursToOthers`.

**Cost.** The first connection to each blocked address takes 2 s longer. A node that is down is also tried through the detours.
