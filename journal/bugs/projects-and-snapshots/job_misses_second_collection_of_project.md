# The job of a project with one collection succeeds without a collection that was added meanwhile

**Found by** an independent test, in virtual time.

**Cause.** The job recorded the project's version only if that had several collections at its start. Otherwise `job wait` exited with code 0,
although `protect` would have saved the new collection. If the same change replaced files of the first, no version was saved whole.

**Fix.** Every job of a whole project records the version, and fails after a change unless the project still has one collection.
**Test.** `TestJobOfAProjectFailsIfItGainsASecondCollection`.
