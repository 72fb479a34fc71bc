# `publish . --exclude 'run[1]/'` still leaves out `run1`

**Found by** an independent test of scans, fetches and stores (a model).

**Trigger.** plain use. In the published directory, the owner excludes its child `run[1]/`, as the shell completes
it.

**Expected.** `run1/data` is indexed.

**Got.** exit code 0, no warning, and the index has neither directory.

**Runs.** 2 of 2; 1 control (`./run[1]/`) passed.

**Cause.** `getLiteralPattern` skipped a path without an inner slash.

**Fix.** A name that exists in a working directory beneath the root is escaped too. It is not anchored, because it
already matched at any depth, and anchoring it would publish files that it used to exclude.

**Test.** `TestExistingNameInTheWorkingDirectoryIsExcludedLiterally` and
`test/reproductions/loss/excluded_child_is_read_as_glob.py`.
