# One entry whose stat was denied failed its whole directory

**Found by.** An independent test of the clients (a model).

**How it showed.** Another user's FUSE mount in the root gave EACCES. `protect` committed a snapshot in which every file
was missing.

**Cause.** Each permission error was attributed to the parent directory. An ancestor of the scanned path also had to be
listable.

**Fix.** The directory fails only if it cannot be searched. An indexed ancestor that can be searched but not listed
keeps its entry.

**Cost.** One more stat after a denial.

**Test.** `TestEntryWhoseStatIsDeniedFailsAlone`, `TestReadErrorDeletesNothing`.
