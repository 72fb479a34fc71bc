# The second of two restores undoes the transfer of a project that was created again

**Found by** a developer (a model), from reading [an earlier fix](second_restore_serves_withdrawn_file_from_tag.md).

**How it showed.** An older backup, which lacked a project, was restored. The owner created the project again, with the same files,
and transferred it. After the restore of the newer backup, the former owner read it, and the new owner did not.

**Cause.** Transfers were carried over only between projects with the same ID, since another project of that name may have other files.

**A failed fix.** Carrying the transfer over if the second project had every path rule of the first
[gave the new owner other files](second_restore_transfers_unshared_files.md), and was undone.

**Fix.** The restore compares items by collection name, path and hash. It repeats the transfer if the second project, with its tags, had every
item of the restored one and of its tags. Otherwise they are two projects, and nobody transferred the restored one. The comparison needs a
replica of the second history. Without one, the project stays with its owner, who reads others' files only after they have confirmed them.

**Test.** `TestSecondRestoreKeepsTheTransferOfARepeatedProjectOnlyIfItHadEveryFile`.
