# The second of two restores undoes a withdrawal

**Found by** an independent test of the operator's tools (a model).

**How it showed.** An older backup was restored, a collection's owner removed a file from a project, and the newer backup
was restored. The project's owner read the file through a tag that only the newer backup had. If the older backup lacked
the project, which was then created again, the file was back in the project too.

**Cause.** A removal from a project without tags recorded no withdrawal. The restore also matched projects, tags and the
collections of a removal by ID, although whatever is created again between two restores has another one.

**Fix.** From version 3, every removal by someone who may withdraw records the withdrawal. Deriving it at the restore
would have needed the owners at that time. The restore matches all three by name: a collection if it has the same agent,
and a project if the owner of the restored one created it. A transfer or a deleted tag of such a second project is not
carried over, since the restored one may have other files.

**Cost.** The paths of such a removal are stored twice.

**Tests.** `TestSecondRestoreKeepsARemovalFromAnotherHistory`,
`test/reproductions/access/second_restore_serves_withdrawn_file_from_tag.py`.

**Since [a restore selects whole groups](../../decisions/restore-selection.md)**, that fix and its test are gone. The suspension keeps such a file from the
project until its owner confirms it: `TestNewerBackupAfterAnOlderOneSharesNothingByDefault`.
