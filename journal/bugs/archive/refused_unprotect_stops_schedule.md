# A refused `unprotect` took its path out of the schedules

**Found by.** An independent test of archives.

**Symptom.** `unprotect` of an archived directory exited 3 and released nothing. The schedule then saved no new file there,
and its snapshots lacked the archived ones. Held and retained copies had the same effect.

**Cause.** The exclusion from jobs preceded every batch, whatever its result.

**Fix.** It is skipped if every copy will be refused. If a copy turns out to be releasable, the release starts again with
the exclusion.

**Test.** `TestRefusedUnprotectLeavesSchedulesAsTheyAre`.
