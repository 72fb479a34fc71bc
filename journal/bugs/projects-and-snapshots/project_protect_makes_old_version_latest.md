# The protect of an old project made `--snapshot 0` restore a superseded version

**Found by.** An independent test of the changes to copies and projects (a model).

**Symptom.** A project pinned the first of two saved versions. After `protect PROJECT:`, `--snapshot 0` restored the
first. The fix of `project_protect_revert_restores_stale_version` introduced this.

**Cause.** Every pin counted as the latest save of its path.

**Fix.** The listing for a protect gives each pin a `PinKind`, and only the pin of a current version changes the order.
The released copy of a superseded version is pinned in the same way, instead of being linked again.

**Test.** `TestPinOfASupersededVersionKeepsTheOrder`, `TestSnapshots/superseded`.

**Regression test.** `testProjectProtectKeepsLatestVersion` in `test/regressions`.
