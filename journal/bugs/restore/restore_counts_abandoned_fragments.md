# A restore counts the unfinished files of a killed store

**Found by** an independent test of [an earlier fix](restore_counts_unfinished_fragments.md) (a model).

**How it showed.** Cores and stores were killed during the rebuilds of a stripe that had lost every fragment, and the stores
restarted. `core restore` exited 0 without `--allow-data-loss`.

**Cause.** A store read the headers only of locked stripes. After a restart it has no lock, and cannot reconcile without a core.

**Fix.** Until its first reconciliation, a store reads a header of every stripe that it lists. It sends a message every 10 s, so
that the restore does not take it for silent.

**Cost.** One seek for each stripe, one after another, in each listing by such a store. At an assumed 10 ms, a million stripes
take nearly three hours; this was not measured.

**Tests.** `TestStoredStripesOmitUnfinishedFragmentsFromBeforeARestart`, and the script `restore_counts_abandoned_fragments`.

**Regression test.** `TestRestoreCountsNoUnfinishedFragment` in `test/regressions`.
