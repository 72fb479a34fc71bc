# The second of two restores undoes a `project update`

**Found by** a developer (a model), from reading [an earlier fix](second_restore_serves_withdrawn_file_from_tag.md).

**How it showed.** An older backup was restored, and the owner repeated the projects and additions that it lacked. `project update`
dropped a deleted file. After the restore of the newer backup, members read that file again, and the restore had named no project.

**Cause.** The restore compared a project only with a later one that had its ID and all its stages. A repeated addition is another
stage, and a project or collection that is created again has another ID.

**Fix.** The restore also examines the stages that the newest replica has published since an earlier restore, and matches projects
and collections by name. It takes the versions that those stages pinned, and drops what is missing from the directories that they
mirrored. If the later project has another owner, it only drops.

**Not chosen.** Comparing every item would drop each addition that the owner had not repeated.

**Cost.** Owners repeat the update, as after a single restore.

**Tests.** `TestSecondRestoreComparesWhatAnotherHistoryMirrored`,
`test/reproductions/access/second_restore_serves_dropped_file.py`.

**Since [a restore selects whole groups](../../decisions/restore-selection.md)**, that fix and its test are gone. The suspension keeps such a file from the
project until its owner confirms it: `TestNewerBackupAfterAnOlderOneSharesNothingByDefault`.
