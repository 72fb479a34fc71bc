# A protect counted a key holder that had just stopped

**Found by** a search for siblings of [commit_counts_destroyed_voter](commit_counts_destroyed_voter.md) (a model).

**How it showed.** With five holders and a threshold of 3, one gateway stopped without closing its connections. A later
`protect` exited 0, and two site losses left two shares.

**Cause.** A proof counted for 20 s, and a save asked only the site's core.

**Fix.** A save also asks each site's first gateway, and counts only the shares of those that answer. The calls run
beside those to the cores, so they add one call for each site and no round trip.

**Test.** `TestProtectDoesNotCountAKeyHolderThatHasJustStopped`, and
`test/reproductions/loss/commit_counts_silent_key_holder.py`.
