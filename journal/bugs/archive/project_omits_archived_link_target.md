# A project did not get the archived target of a present link

**Found by.** An independent test of archives.

**Symptom.** `project add --links content` shared only the link, and exited 0 with the warning that its target does not
exist.

**Cause.** The agent's resolution in the file system, where the link dangles, took precedence over that in the current tree.

**Fix.** The current tree decides if the path at which the link dangles is there only through the archive.

**Test.** `TestProjectGetsTheArchivedTargetsOfPresentLinks`.
