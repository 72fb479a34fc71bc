# A restart just after `site expel` leaves three sites without a leader, and `status` names no cause

**Found by** an independent test of the list of promises (a model).

**How it showed.** In a federation of three, a site that restarted just after an expulsion left the others without a
leader.

**Cause.** The expulsion needed only a majority without the site, which was still a voter. The restarted voter needed
its answer, and a lost site is never asked.

**Fix.** An expulsion waits until the site is a voter of no group, as a leave does.

**Test.** `TestExpulsionWaitsForTheVoterChange` and `TestVoterIsNotExpelled`.
