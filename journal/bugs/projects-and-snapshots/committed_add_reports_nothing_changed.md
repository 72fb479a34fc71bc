# `project add` says "nothing was changed" after its first attempt has committed

**Found by** an independent test of the core (a model).

**How it showed.** The owner's core and agent crashed between the commit and the reply. The client repeated the request
at another core, whose scan failed. The command exited 4 with "nothing was changed", while a member read the file.

**Cause.** A core knows only its own attempt. The same text came from the last progress message of a call that timed
out, although its core could have gone on.

**Fix.** The client records each attempt that ends without an outcome, and after a timeout compares the project's
version. In either case it says that an attempt may have taken effect. It recognizes the core's claim by its text, which
released cores send too.

**Alternative.** Looking up the request ID before the scan would miss a first attempt that is still in flight.

**Tests.** `TestAdditionReportsNoChangeOnlyIfNoAttemptCanHaveCommitted`, and
`test/reproductions/wrong/committed_add_reports_nothing_changed.py`.

**Regression test.** `testCommittedAdditionIsNotReportedAsUnchanged` in `test/regressions`.
