# The second of two restores undoes the transfer of a project that was created again

**Found by** a developer (a model), from reading [an earlier fix](second_restore_serves_withdrawn_file_from_tag.md).

**How it showed.** An older backup, which lacked a project, was restored. The owner created the project again, with the same files,
and transferred it. After the restore of the newer backup, the former owner read it, and the new owner did not.

**Cause.** Transfers were carried over only between projects with the same ID, since another project of that name may have other files.

**Still open.** Carrying the transfer over if the second project had every path rule of the first
[gave the new owner other files](second_restore_transfers_unshared_files.md), and was undone. What is left to try is to compare
the items of both projects and of their tags.

**Test.** `test/reproductions/access/second_restore_undoes_transfer_of_repeated_project.py`, an expected failure.
