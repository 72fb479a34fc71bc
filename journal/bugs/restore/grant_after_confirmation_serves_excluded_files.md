# A grant after a confirmation serves excluded files

**Found by** an independent test, with the script `grant_after_confirmation_serves_excluded_files.py`.

**Symptom.** After `restore confirm && grant`, the reader fetched an excluded file until the scan ended.

**Cause.** The client requested the wait for a scan only if the backup had a grant.

**Fix.** From version 5, the core marks every confirmed collection that has an agent. The command still waits only for those with grants.

**Cost.** A new grantee waits for the first scan.

**Test.** `TestReadersOfAConfirmedCollectionAwaitItsScan`.
