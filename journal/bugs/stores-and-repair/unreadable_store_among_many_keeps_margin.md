# An unreadable store among many keeps its margin for two minutes

**Found by** a review of the manual (a model).

**How it showed.** With 14 sites of 18 stores, a store that no other site could read counted as down after up to 127 s. The promise is about 35 s.

**Cause.** The probes' budget makes each core's interval 101 s at that size, and most cores had to fail twice by themselves.

**Fix.** Cores probe one store at evenly spaced phases, so some core does every 8 s. The leader's tally passes a first failure on to all
cores, which probe that store at once and then every 7.5 s until it is decided. An interval of 10 s for every size was rejected: that is 194 kB/s
at this size, and unbounded in the number of stores.

| Sites that can still read, of 13 | Before | After |
|---|---|---|
| 0 | 127 s | 29 s |
| 6, with consecutive phases | 127 s | 75 s |

These are the worst of ten times of failure, with the real schedule and tally in virtual time, and probes that are refused at once. "Before" is this
code without phases and early probes. Probes that time out add up to 10 s each.

**Cost.** Each core sends up to 128 early probes at once, and then one in 2.5 s. Nothing changes while sites times stores is at most 25. Cores of
earlier releases ignore the two new fields.

**Remainder.** The first failure comes later if the next phases belong to sites that can read, or a site has far more than 18 stores.
`TestStoreThatSomeSitesStillReadIsNoticedWithin35Seconds` is an expected failure.

**Tests.** `TestUnreadableStoreAmongManyIsNoticedWithin35Seconds`, which fails without the fix, and `TestSporadicFailuresOfOneCoreAddBoundedProbes`.
