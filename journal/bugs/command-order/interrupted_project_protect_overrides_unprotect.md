# An interrupted `protect PROJECT:` cancels a later release

**Found by** an independent test of the core (a model).

**How it showed.** The link to the `durability` leader stalled during `protect PROJECT: --retain-until`, and the machine
crashed. `unprotect` exited 0. The link recovered, the release was cancelled, and the retention applied.

**Cause.** `LinkCopies` counted as fenced by its session. A release aborts a snapshot's stage, but no session.

**Fix.** A project's `LinkCopies` checks the release marks of its files.

**Cost.** A `protect PROJECT:` exits 1 if an `unprotect` of its files overtakes it.

**Tests.** `TestLateCallOfEveryOrderedMethodIsRejected`,
`test/reproductions/wrong/interrupted_project_protect_overrides_unprotect.py`.

**Regression test.** `testLateLinkKeepsLaterRelease` in `test/regressions`.
