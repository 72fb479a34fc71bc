# `site leave` can end with deletions queued, for which later narrowings wait

**Found by** an independent test (a model), from the code.

**Trigger.** A site's nodes are stopped as soon as its leave ends, before they have confirmed their deletions.

**Cause.** A leave required only that no manifest names the site.

**Fix.** It also waits for the deletions of the site's running stores, as the removal of a disk does. An expulsion does
not. A narrowing still waits for a failed disk or a stopped store of a site that has left.

**Test.** `TestLeaveWaitsForQueuedDeletions`.
