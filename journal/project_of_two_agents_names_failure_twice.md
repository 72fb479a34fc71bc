# A project's protect with two agents names a failure twice

**Found by** an independent test of the fixes of protect (a model).

**How it showed.** A failed file of the first agent was printed twice. The counts were right.

**Cause, from reading.** Since 47d668d `verifyCopies` repeats the call, and reports its failures again.

**Status: open.** It is a regression from 8986a49. No fix has been tried yet.

**Test.** `test/reproductions/other/project_of_two_agents_names_failure_twice.py`, an expected failure.
