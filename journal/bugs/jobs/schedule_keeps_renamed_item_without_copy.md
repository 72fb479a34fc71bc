# A schedule keeps a renamed item that has no durable copy

**Found by** a tester (a model). A regression of 463cb3f5.

**Symptom.** An unprotected file outside the schedule's path is renamed. The run succeeds, and each new fetch of the project exits 5.

**Cause.** `defersDeletion` kept the old path, which neither the origin nor a copy could serve.

**Fix.** An item, and a directory for its sake, stays only if the item has a saved copy (`isRenamedWithCopy`).

**Cost.** One lookup of a copy for each renamed item, and at most one more for each of its renamed directories. A renamed file without a copy is in the project
under neither path until the next `protect` or `project update`; the run warns of its new path.

**Test.** `TestScheduleRemovesARenamedFileThatHasNoCopy`.
