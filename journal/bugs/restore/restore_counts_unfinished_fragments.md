# A restore took the files of a failing rebuild for a stored stripe

**Found by.** An independent review of the changed tests (a model).

**Symptom.** `TestRestoreConsultsTheSurvivingNodes` failed in 1 of 4 runs: `core restore` exited 0, without
`--allow-data-loss`, for a backup with a stripe of which no store had a fragment.

**Cause.** A rebuild creates its files first, and removes them only after it has reported the damage. If the cores fail
just then, that takes 20 s. `ListStoredStripes` went by file names, so two such stores made the stripe look decodable.

**Fix.** A store omits a locked stripe whose files are all unfinished. In doubt it lists the stripe, as before.

That missed a store that was [killed during a rebuild](restore_counts_abandoned_fragments.md), although one run of that
case was refused.

**Test.** `TestStoredStripesOmitOneWithOnlyUnfinishedFragments`, and
`test/reproductions/wrong/restore_counts_unfinished_fragments.py`.

**Regression test.** `TestRestoreCountsNoUnfinishedFragment` in `test/regressions`.
