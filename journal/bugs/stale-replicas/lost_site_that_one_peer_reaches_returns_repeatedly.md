# A lost site that one peer reaches returns again and again

**Found by** an independent test: `lost_site_that_one_peer_reaches_returns_repeatedly`. `status` mostly showed a margin of two, and its groups were not rebuilt.

**Cause.** One core's connection sufficed for a return, but a majority of the voters had to find the site silent for 10 s to undo it.

**Fix.** A return needs half of the voters to reach the core directly, which is the detector's rule. The check ends once that many have, because the
asking core waits only 2 s and a cut link takes 5 s to fail.

**Cost.** One more round trip for a return. **Test.** `TestLostSiteThatOneVoterReachesStaysLost`.

**A second cause.** That test failed once at a load average of 500. By reading, the voters on the cut links can report the caller's deadline before its own timer fires,
and then counted as abstaining. The check now compares the deadline with the clock (`TestReturnCheckExpiresBeforeItsTimerFires`). The failure itself was not reproduced.
