# A running core and store keep no keys on replaced disks

**Found by** an independent test of the fixes of stores and disks (a model).

**How it showed.** Every fragment disk was replaced at a new path. After the loss of both metadata disks, the core and the
store found no credentials.

**Cause.** Only the gateway read added `spare_directories` while it ran.

**Fix.** Every node reads them before it repairs its key files. The core's Raft mirror
[followed later](running_core_never_mirrors_to_replaced_disks.md).

**Tests.** `TestRunningNodesCopyTheirKeysToAReplacementAtANewPath`, and
`test/reproductions/other/replaced_disks_leave_core_without_spare.py`.

**Regression test.** `testKeysSurviveOnReplacedDisks` in `test/regressions`.
