# The only target gets a second group despite its removed disk

**Found by** a review of the manual's limits (a model).

**How it showed.** If no exchange existed, or it failed for a minute, a site with a fragment on a detached, removed disk got
another group.

**Cause.** The scheduler preferred that to a degraded stripe ([earlier decision](detached_disk_keeps_second_group.md)).

**Fix.** A stripe with margin waits for an exchange, another site or `disk remove --erased`, and `repair_without_target` names
that command. The promised recovery includes the command.

**Cost.** Such a stripe survives one further loss instead of two, and a drain waits too, until the operator acts.

**Not changed.** A stripe without margin uses the site, because a loss of data is worse.

**Tests.** `TestOnlyTargetGetsASecondGroupOnlyAfterAnErasureOrWithoutMargin` and `TestFailingExchangeGivesNoSiteASecondGroup`,
which replace the tests of the earlier behaviour.
