# A rename that a scheduled scan found left neither path in a mirror

**Found by.** An independent test, with the script `scheduled_scan_of_rename_empties_mirror.py`.

**Symptom.** A refresh deleted the directory until the scan reached its new path.

**Cause.** The round that deleted the old path confirmed that deletion.

**Fix.** Deletions stay open from a scheduled scan's first change until its last one is indexed.

**Cost.** Mirrors delete later on a collection with long scans.

**Test.** `TestDeletionsStayOpenUntilAScheduledScanHasBeenIndexed`.
