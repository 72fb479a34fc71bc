# The audit of a partial path says that nobody has read it

**Found by** an independent test of the console (a model).

**How it showed.** After a download of `survey/results/a.csv`, the filter `a.csv` gave "No record in this period", and `audit` exited with 0. A download filled
eight rows of Activity, and guests had no label.

**Cause.** Any path was accepted.

**Fix.** `audit` exits with 3 if no read and no record names the path, and the collection has no version of it, or the project has no collection of
its first component. Activity marks every absent path, omits a source's read that a download's row of the last minute covers, and shows guests' labels.

**Cost.** `audit` also refuses a deleted file without a copy that nobody has read in the period.

**Test.** `TestActivityRefusesAPartialPathAndMergesADownload`.

**Regression.** A tester (a model) found that the refusal also hit a deleted, unsaved file that a project still serves. Such a path is now accepted
(`TestAuditAcceptsADeletedPathThatAProjectServes`).
