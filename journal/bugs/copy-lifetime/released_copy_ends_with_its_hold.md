# A released copy got no retention period after its hold

**Found by.** An independent test (a model), by reading the code. A test of the state machine confirmed it.

**Symptom.** A copy was released, tagged with `--allow-unprotected`, and untagged shortly before its release was due. It
was deleted at that time.

**Cause.** A hold cancels a release only when that falls due, and the end of a hold delayed only sweeps.

**Fix.** From federation version 3 on, it also postpones a pending release to the end of the retention period.

**Test.** `TestCopyOutlivesItsLastHoldByTheRetentionPeriod`.
