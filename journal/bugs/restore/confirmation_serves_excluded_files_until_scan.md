# A confirmation serves excluded files until the next scan

**Found by** an independent test, with the script `confirmation_serves_excluded_files_until_scan.py`.

**Symptom.** After `restore confirm` had exited 0, a collection's reader fetched files that were excluded or deleted after the backup.

**Cause.** The restored index has them, a suspension refuses scans, and the confirmation only queued one.

**Fix.** From version 5, the confirmation of a collection with grants and an agent is marked. Cores then refuse its grantees as unavailable until the
index has no pending scan, and the command waits for that. Refusing after every restore was rejected: an agent may be gone for good.
A repetition with `--without-agent` removes the mark.

**Cost.** Readers wait for one scan, and the command exits 4 if that outlasts `--timeout`.

**Test.** `TestReadersOfAConfirmedCollectionAwaitItsScan`.
