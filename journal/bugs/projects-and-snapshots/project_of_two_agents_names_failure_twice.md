# A project's protect with two agents names a failure twice

**Found by** an independent test of the fixes of protect (a model).

**How it showed.** A failed file of the first agent was printed twice. The counts were right.

**Cause.** Since 47d668d `verifyCopies` repeats the call, and reports its failures again.

**Fix.** One `Protect` reports each path and message once. That also covers a call that is repeated after an outage.

**Cost.** One hash in memory for each failure.

**Test.** `TestFailureOfARepeatedCallIsReportedOnce`, and
`test/reproductions/other/project_of_two_agents_names_failure_twice.py`.

**Regression test.** `testFailureIsNamedOnceWithTwoAgents` in `test/regressions`.
