# Periodic prunes that select nothing restart a long `unprotect --undo` without a bound

**Found by:** an independent test of the order of commands and of membership changes (a model).

**Promise.** An undo cancels a release, or times out. A regression of cc85ccb and a649a85: cbb6760 passes the script.

**Trigger.** Plain use. `snapshot prune` runs more often than one pass of `unprotect --undo` takes. The script has 40,000
files, a pass of 3 s and a pause of 0.5 s between prunes. By extrapolation, an hourly prune suffices at 50 million files.

**Expected.** The undo exits 0, as it does after 3 s in the control.

**Got.** With `--timeout 10s` it still runs after 45 s, and the last file keeps its `delete_after`.

**Runs.** 2 of 2 at 3cb4691; 1 of 1 control passed; cbb6760 passed 1 of 1.

**Cause.** Every batch of an undo checked the mark that every prune sets ([command-order.md](../../decisions/command-order.md)). A
stale batch restarts the command, and its repeated batches counted as progress.

**Fix.** Only an attempt's first batch checks that mark; the sweep releases again what a late batch keeps of a
pruned snapshot. For the siblings, a call with over 128 paths marks their deepest 128 or fewer ancestors, not the
common one, and an `unprotect` that has restarted four times without getting further obeys `--timeout`. A protect of
the same files must still restart it, since it saves them again.

**Test.** `TestPruneBetweenTwoBatchesDoesNotRestartAnUndo`, `TestManyPathsDoNotMarkTheSiblingsOfTheirDirectories`,
`TestRepeatedAttemptsStopCountingAsProgress` and `test/reproductions/hang/periodic_prune_starves_undo.py`.
