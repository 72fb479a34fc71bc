# A part of an interrupted upload delays an erasure or a narrowing for 7 days

**Found by** a review of the documented limits (a model).

**Trigger.** The part shares a stripe with a file that is then released or narrowed. The command exits 4.

**Cause.** A compaction cannot move a part, and left out its stripe until the part expired.

**Fix.** From version 3 on, the core drops the parts of ended sessions from a stripe that must be replaced. Parts in
other stripes stay for 7 days, also after `unprotect`, because resumption is promised for that long.

**Cost.** A resumed upload sends the dropped parts again.

**Test.** `TestPartOfAnEndedSessionYieldsToACompaction`.
