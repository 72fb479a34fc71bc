# `status` overstates the margin while the voters change

**Found by** a developer (a model), who read the code after a test had lost a majority.

**How it showed.** By reading only. While a lost voter was being replaced, `status` gave a margin of 2 and listed the new voter,
although the loss of two sites would have ended the majority of the outgoing voters.

**Cause.** A joint configuration needs a majority of both voter sets, and the margin counted only the incoming one.

**Fix.** The margin is the lower of the two. Each set has its own erased replicas, since a site that starts empty is in both under
different Raft IDs. `voters` lists a site only once it is in both.

**The other counts.** The check before a save, a leave and an expulsion already refuse during a change. `site away` counts the
registry's target voters, because `Apply` cannot see another group's; that was left. The comparison of hashes counts incoming voters, and promises no tolerance.

**Cost.** The margin rises at the end of a change instead of its start.

**Test.** `TestOutgoingVotersLimitTheMargin`, which fails without the fix. No running federation was held in a joint configuration.
