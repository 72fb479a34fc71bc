# A second restore transfers a project with files that its recipient never had

**Found by** an independent test of the last fixes (a model).

**How it showed.** Between two restores, an owner created a lost project again without one file, and transferred it. After the
second restore, the recipient read that file from the frozen or tagged first project.

**Cause.** An [attempt to keep such transfers](second_restore_undoes_transfer_of_repeated_project.md) compared only path rules,
which cover neither earlier versions nor files that were added by name.

**Fix.** That attempt was undone.

**Test.** `test/reproductions/access/second_restore_transfers_unshared_files.py`.

**Since version 4**, `TestSecondRestoreKeepsTheTransferOfARepeatedProjectOnlyIfItHadEveryFile` replaces the script.
