# A `protect` of a duplicate makes every backup lose an earlier copy

**Found by** an independent test of the runbooks (a model).

**Trigger.** plain use, then a restore. `public/table` is saved, and all seven cores take a backup. The same content
is saved under a path with a narrower region. The newest of all cores' backups is restored.

**Expected.** `public/table` is readable. No compaction followed that backup, so the runbook calls it usable.

**Got.** `cat` exits 4: "the durable copy is lost". The old stripe was deleted, and no core took another backup.

**Cause.** A stripe that lost its last reference in a commit or a link was deleted at once.

**Fix.** Under version 3 such a stripe is marked as superseded, and waits for three backups like the source of a
compaction. The mark outlives the commit, because a later release of a neighbour may take the last reference.

**Cost.** Its space is used for up to an hour. If it lacks margin, the cores take backups at once.

**Tests.** `TestStripeOfAReplacedBlobWaitsForBackups`,
`test/reproductions/loss/replaced_blob_is_deleted_without_backup.py`.
