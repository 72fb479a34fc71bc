# A profile whose cores had all moved reported only a refused connection

**Found by** a developer (a model), who tested a lead from a reading of the code.

**How it showed.** The only core that an idle profile knew moved. Its commands exited 4 with "connection refused",
as in an outage, although waiting cannot help.

**Cause.** The error had only the first attempt's cause. A client cannot tell a moved core from a stopped one.

**Fix.** If no core has answered, the error also names `FEDSTORE_CORE_ADDRESSES`.

**Test.** `TestErrorNamesTheRedirectVariableIfNoCoreAnswers`.

**Regression test.** `TestErrorOfAMovedCoreNamesTheRemedy` in `test/regressions`.
