# A refused `unprotect` fails a running project's protect

**Found by** an independent test of the fixes of protect (a model).

**How it showed.** An `unprotect` released nothing and exited 3. The concurrent `protect PROJECT:` exited 1.

**Cause.** `getCopyUpdateKeys` marks a release even if every file is refused. Since 8558a8e a project's
commits check that mark.

The protect also checked the marks of its directories, which cover files outside the project.

**Fix.** The core omits the mark while every copy of a batch is held or retained. `Apply` still decides; if it releases
one after all, the core starts again and marks. The protect omits a directory that is followed by its own content.

**Cost.** One more read of each copy, up to the first that can be released.

**Test.** `TestUnprotectThatReleasesNoFileOfAProjectDoesNotFailItsProtect`, and
`test/reproductions/other/refused_unprotect_fails_project_protect.py`.
