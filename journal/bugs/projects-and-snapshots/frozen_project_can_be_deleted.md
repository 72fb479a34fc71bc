# A frozen project can be deleted

**Found by** a review (a model).

**How it showed.** `project delete` ended a freeze, after which its copies could be released.

**Cause.** The deletion did not test the freeze.

**Fix.** The core refuses unless `--allow-frozen` is given, and the console has a checkbox. The command order rejects a deletion that a freeze overtakes.

**Cost.** One linearizable read.

**Tests.** `TestDeletedProjectLeavesOnlyItsHistory`.
