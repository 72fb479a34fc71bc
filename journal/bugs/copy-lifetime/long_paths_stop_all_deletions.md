# Long paths stopped the deletion of released copies

**Found by.** An independent test of size and load (a model).

**Symptom.** With 2,048 due copies whose paths had over 8,150 bytes, no released copy of any owner was deleted, and
`unprotect` of such files exited 2.

**Cause.** The batches of releases and deletions were bounded only by count, and exceeded the 16 MiB of a log entry.

**Fix.** They end at 1 MiB of paths, as those of a sweep do.

**Test.** `TestBatchesOfTheLongestPathsFitALogEntry`.
