# Over its quota, a protect of a rename exited 6

**Found by.** An independent test of quotas.

**Symptom.** `mv runs/2026/c.raw .` and `protect` failed for the quota, although no content was new.

**Cause.** The emptied directory needs a record, and only content that the collection already had was exempt. The first test passed
by accident: its tree had an empty file, whose blob has the hash of a directory.

**Fix.** An entry of size 0 is exempt too. The commit still refuses each new file that shares its stripe.

**Test.** `TestRenamesAreSavedOverTheQuota`.
