# An `unprotect` splits a running `protect PROJECT:`

**Found by** an independent test of the core (a model).

**How it showed.** `unprotect` ran while a project's protect uploaded a new file. Both exited 0. The new file was kept and
the project's earlier file was deleted, which matches neither order.

**Cause.** A project's stripe committed regardless of releases since the protect had listed the earlier file as saved.

**Fix.** Its `CommitStripe` checks the release marks of the stripe's files. A call without marks is identified by the keys
that it checks, so an accepted stripe of other files does not hide the release.

**Cost.** That protect exits 1. A project's commit has about 16 more bytes and two more reads for each file.

**Tests.** `TestCommitOfOtherFilesDoesNotHideAReleaseFromAProject`,
`test/reproductions/loss/unprotect_splits_running_project_protect.py`.
