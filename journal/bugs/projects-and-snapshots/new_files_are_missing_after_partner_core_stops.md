# A snapshot lacks new files after a partner's core stops (open)

**Found by** a tester (a model), on 359f116d.

**Symptom.** One of seven cores is killed, and a job then saves a new file and a renamed one. The job fails, and its snapshot records the new file as missing.

**Cause, inferred.** The renamed file delays its batch until the silent site is marked as down. The new file already has a group at that site, so it becomes pending. `proposePage` reports only reused files as pending, so nothing uploads it again.

**Fix.** None has been attempted.

**Test.** `test/knownissues/hang/new_files_are_missing_after_partner_core_stops.py`, which is expected to fail.
