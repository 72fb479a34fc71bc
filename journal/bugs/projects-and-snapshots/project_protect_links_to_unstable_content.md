# A project's protect links to unstable content, and exits with code 0

**Found by** an independent test (a model), with two triggers.

1. `unprotect` releases an unstable copy that a project has. `protect PROJECT:` linked it again and exited with code 0, although the
   copy kept its mark. Only the pin of an existing copy looked at the mark. Now the plan does so for a link or an upload too.
2. Two hard links get unstable copies with one hash, and one copy is deleted. The index still has that hash for both. `protect PROJECT:`
   linked the path to the other's blob without a mark, and `cat` then returned that content with exit code 0. A blob now records that it
   has had an unstable copy, and refuses a project's link of a new path. The agent then reads the original, which must have that hash.

**Tests.** `TestProtectOfAProjectAcceptsNoReleasedUnstableCopy`, `TestProjectLinksNoNewPathToTheBlobOfAnUnstableCopy`.
