# With one cut link, `site leave` exits 0 with four voters left

**Found by** an independent test of the core (a model).

**How it showed.** One of six sites returned while its link to the leader of `access` was cut, so it was up without a
vote. Another site left and was erased. Two losses among the five remaining sites then ended the majority.

**Cause.** A leave counted the remaining sites, but not the remaining voters.

**Fix.** The leaving site keeps its vote while it is needed (see `blocked_leave_keeps_four_voters.md`). That alone does
not cover a leaving site that is down, so `checkLeave` also requires five other voters in the directory and in every
group, and `site leave` prints the voters that there are.

**Cost.** Such a leave waits until the link recovers or the leader changes.

**Test.** `TestLeaveWaitsForFiveOtherVoters` and `loss/leave_completes_with_four_voters.py`.
