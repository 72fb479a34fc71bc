# An interrupted restore cannot be repeated

**Found by** an independent test (a model).

**How it showed.** After SIGHUP and `core reset`, each repetition exited 1 with "later metadata is in the reset replica".

**Cause.** The unfinished output has the new history's indexes, and counted as a source.

**Fix.** `ReadMovedGroup` refuses a copy without a Raft ID, which is saved last. `Restore` also discards such output by itself, so no
`core reset` is needed.

**Test.** `TestInterruptedRestoreIsNoSourceAndCanBeRepeated`. The script is `interrupted_restore_cannot_be_repeated.py`.
