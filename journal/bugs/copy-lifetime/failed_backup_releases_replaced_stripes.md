# A failed `core backup` lets a compaction delete what the last good one needs

**Found by** an independent test of the operator's tools (a model).

**Trigger.** ordinary fault, at 4627aaa. `core backup`, `compact`, a second `core backup` that cannot write
its file (a full destination), `compact`; later a restore of the only exported backup, with --allow-data-loss.

**Expected.** its files are readable, as without the failed run.

**Got.** "the durable copy is lost". The cores' own backups would still have it, if their disks survive.

**Cause.** The core recorded an export when it had sent the last chunk.

**Fix.** The command records it with a second call, after the file is stored. A restore records its own backup.

**Tests.** `TestOnlyAStoredBackupEndsTheRetentionForThePreviousOne`,
`test/reproductions/loss/failed_backup_releases_replaced_stripes.py`.
