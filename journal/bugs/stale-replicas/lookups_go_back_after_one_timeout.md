# Lookups return older answers for 10 s after one timeout

**Found by** a review of [the change for full links](../../decisions/core-on-full-links.md) against the promises (a model). No release had it.

**How it showed.** The leader answered a lookup with a new version. Another forwarded lookup timed out, and for 10 s the lagging replica answered with the previous version, although the link worked.

**Cause.** The avoidance of the leader ignored whether the replica was as new as the leader's replies.

**Fix.** The leader is avoided only once the replica is confirmed beyond the time of its last reply.

**Test.** `TestAvoidedLeaderStillGivesOwnWritesAndNoOlderAnswer`.

**Cost.** While a shard lags by over 4.4 s and its leader still answers some lookups, all are forwarded, as in 359f116d. That case was not measured on full links.
