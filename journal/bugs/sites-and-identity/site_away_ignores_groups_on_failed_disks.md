# `site away` ignores groups on failed disks

**Found by** an independent test: `site_away_ignores_groups_on_failed_disks`. Two sites had lost their fragment disks, and a third site of the stripe
could book a window, during which the copy was unreadable.

**Cause.** Only stores that were down or lost counted as unrepaired.

**Fix.** The booking shares `stripestate.MayHaveDamagedGroups` with the repair scheduler. **Test.** `TestUnrepairedSitesShareAStripeWithTheBookingSite`.
