# A `protect` of a duplicate makes every backup lose an earlier copy

**Found by** an independent test of the runbooks (a model).

**Trigger.** plain use, then a restore. `public/table` is saved, and all seven cores take a backup. The same content
is saved under a path with a narrower region. The newest of all cores' backups is restored.

**Expected.** `public/table` is readable. No compaction followed that backup, so the runbook calls it usable.

**Got.** `cat` exits 4: "the durable copy is lost". The old stripe was deleted, and no core took another backup.

**Runs.** 3 of 3; 2 controls passed.

**Probable cause.** `createBlob` (internal/state/durability/blob_commit.go:218) replaces the blob for all its
copies, and `applyReferenceChanges` (internal/state/durability/copies.go:39) deletes the unreferenced stripe at
once. Only compaction waits for three backups. Confirmed by reading.

**Same mistake elsewhere.** a duplicate of an offline blob (docs/durability.md:103); not run. Protecting the offline
path itself exits 4 and loses nothing.

**Status: open.** No fix has been tried yet. Suggested: record a stripe that loses its last reference to a
replacement as replaced (`W`), and request the backups.

**Test.** `test/reproductions/loss/replaced_blob_is_deleted_without_backup.py`, an expected failure.
