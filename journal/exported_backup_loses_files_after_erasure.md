# An exported backup loses the neighbours of an erased file

**Found by** a search for siblings of
[restore_after_compaction_loses_saved_files](restore_after_compaction_loses_saved_files.md) (a model).

**How it showed.** Two files shared a stripe. After `core backup`, one was released and compacted away. The restore of
that backup, with `--allow-data-loss`, could not read the other.

**Cause.** The compaction moves the remaining file to a stripe that the export lacks. It waits for later backups at
three cores, but not for another export.

**Status: open.** `core restore` refuses such a backup by default. Waiting for the next export would delay erasures and
narrowings past their promised times. Rebuilding the lost manifests from the new stripe's fragments was not tried.

**Test.** `test/reproductions/loss/exported_backup_loses_files_after_erasure.py`, an expected failure.
