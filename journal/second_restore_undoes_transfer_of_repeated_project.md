# The second of two restores undoes the transfer of a project that was created again

**Found by** a developer (a model), from reading [an earlier fix](second_restore_serves_withdrawn_file_from_tag.md).

**How it showed.** An older backup, which lacked a project, was restored. The owner created the project again, with the same files,
and transferred it. After the restore of the newer backup, the former owner read it, and the new owner did not.

**Cause.** Transfers were carried over only between projects with the same ID, since another project of that name may have other files.

**Fix.** The transfer is carried over if the second project has a rule for every path that was added to the restored one. The second
project also matches if its creator received the first after the backup, which only the directory may record.

**Limit.** A restored project with further paths counts as another project, and keeps its owner. Transferring it would give the new
owner files that nobody shared with them.

**Tests.** `TestSecondRestoreKeepsTheTransferOfARepeatedProject`,
`test/reproductions/access/second_restore_undoes_transfer_of_repeated_project.py`.
