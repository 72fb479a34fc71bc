# After a restore, the sweep deleted a copy that had been saved again

**Found by** a search for siblings of [restore_forgets_undo_and_deletes_copy](restore_forgets_undo_and_deletes_copy.md)
(a model).

**How it showed.** An old version had outlived its snapshot and its tag, and was in its retention period at the backup.
`protect PROJECT: --retain-until` saved it again. After the restore it was deleted.

**Cause.** A restore cancelled releases and prunes, but not the end of a copy that only a time keeps.

**Fix.** The restore keeps every saved copy that a scheduled sweep would release, so it reads the copies of those
collections. They stay until `unprotect` of their paths. By reading, a backup from the seconds between a tag's deletion
and the removal of its holds still gives such a copy only a new retention period.

**Test.** `TestRestoreKeepsACopyThatAwaitsItsSweep`, and
`test/reproductions/loss/sweep_after_restore_deletes_retained_copy.py`.
