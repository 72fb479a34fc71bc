# A lost site that one peer reaches returns again and again

**Found by** an independent test: `lost_site_that_one_peer_reaches_returns_repeatedly`. `status` mostly showed a margin of two, and its groups were not rebuilt.

**Cause.** One core's connection sufficed for a return, but a majority of the voters had to find the site silent for 10 s to undo it.

**Fix.** A return needs half of the voters to reach the core directly, which is the detector's rule. The check ends once that many have, because the
asking core waits only 2 s and a cut link takes 5 s to fail.

**Cost.** One more round trip for a return. **Test.** `TestLostSiteThatOneVoterReachesStaysLost`.
