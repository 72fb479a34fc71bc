# A refused `unprotect` fails a running project's protect

**Found by** an independent test of the fixes of protect (a model).

**How it showed.** An `unprotect` released nothing and exited 3. The concurrent `protect PROJECT:` exited 1.

**Cause, from reading.** `getCopyUpdateKeys` marks a release even if every file is refused. Since 8558a8e a project's
commits check that mark.

**Status: open.** It is a regression from 8986a49. No fix has been tried yet.

**Test.** `test/reproductions/other/refused_unprotect_fails_project_protect.py`, an expected failure.
