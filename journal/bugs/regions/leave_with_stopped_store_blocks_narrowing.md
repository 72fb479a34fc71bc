# A leave with a stopped store blocks later narrowings (open)

**Found by** a tester (a model).

**Symptom.** A site whose store is declared lost leaves with exit code 0, and erases its disks. A later `protect --region` exits 4, because that site has not confirmed its deletions.

**Cause.** `checkDeletionsConfirmed` lets the leave skip an offline store, but a narrowing exempts only the deletions of expelled sites.

**Fix.** None is recorded.

**Test.** `test/knownissues/hang/leave_with_stopped_store_blocks_narrowing.py`, which is expected to fail.
