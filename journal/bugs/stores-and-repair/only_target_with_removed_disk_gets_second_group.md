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

**Later: fewer repairs wait.** The earlier promise was a recovery without `disk remove --erased`. Three more cases now keep it:

- Repair evicts from a full legal site, and retries a failing one. Before, the site with the removed disk [hid both](paused_site_blocks_repair_at_other_legal_site.md).
- An exchange is tried also if the only other target keeps failing.
- The owner's agent [rewrites](stripe_stays_degraded_after_lowered_pledges.md) a stripe whose lost group has no target. No site has an old fragment of the new stripe.

Longer chains of exchanges gain nothing: a site that may take two groups of a stripe may take any, so the lost group could go there directly.
What remains is a stripe without an exchange whose owner's agent is away, or a leaving site's stripe. There the only choices are a second group at the site or waiting,
and no program can tell a dead disk from a detached one.
