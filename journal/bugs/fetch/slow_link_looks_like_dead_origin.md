# A link far slower than declared looked like a dead origin

**Found by.** An independent test with links of 0.3 and 1 Mbit/s that were declared as 1,000.

**Symptom.** The fetch left a live origin after 1.5 s. With a declared 10 Gbit/s, `--source origin` failed altogether.

**Cause.** A multipath session starts with up to 2 MiB on 32 connections, which all advance together. No byte was in order for
16 s or more. The scheduler also took the link for a slow origin, and moved blocks that were in flight to eight more sessions.

**Fix.** [Arrivals at the sockets, and a probe](../../decisions/all-sources.md#a-link-far-slower-than-declared).

**Test.** `TestBytesOutOfOrderKeepARequestAliveUpToABound`, `TestProbeTellsASlowLinkFromASlowOrigin`.
