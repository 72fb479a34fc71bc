# After a restore, the sweep deleted a copy that had been saved again

**Found by** a search for siblings of [restore_forgets_undo_and_deletes_copy](restore_forgets_undo_and_deletes_copy.md)
(a model).

**How it showed.** An old version had outlived its snapshot and its tag, and was in its retention period at the backup.
`protect PROJECT: --retain-until` saved it again. After the restore it was deleted.

**Cause.** A restore cancelled releases and prunes, but not the end of a copy that only a time keeps.

**Fix.** The restore keeps every saved copy that a scheduled sweep would release, so it reads the copies of those
collections. They stay until `unprotect` of their paths.

**Second fix.** A backup from the seconds between a tag's deletion and the removal of its holds gave such a copy only a new retention
period. So did a `durability` group that was ahead of `access`. The restore now compares each hold with the items of its project's tags, and
pins the copies of the others. Comparing `hold_version` would be cheaper, but misses a lost tag of a project that has another one.

**Tests.** `TestRestoreKeepsACopyThatAwaitsItsSweep`, `TestRestoreChecksEachGroupAgainstAccess`.
