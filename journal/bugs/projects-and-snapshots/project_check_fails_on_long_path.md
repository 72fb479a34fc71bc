# `project check` fails for a path over 4,096 bytes

**Found by** an independent test of the clients (a model).

**How it showed.** A correct download gave exit code 1, "file name too long". cbb6760 accepted it.

**Cause.** The search for extra files passed whole paths to the kernel.

**Fix.** It opens each directory relative to its parent.

**Tests.** `TestSharing`, `test/reproductions/other/project_check_fails_on_long_path.py`.

**Regression test.** `testCheckAcceptsLongPath` in `test/regressions`.
