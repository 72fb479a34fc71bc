# A detached disk gives its site a second group

**Found by** a review of the manual's limits (a model).

**How it showed.** A disk was detached and removed, but not erased. After its site's loss and return, a repair gave the
site another group of the same stripe.

**Cause.** The manifest still listed the fragment as retired, but the planner ignored retired fragments on removed disks.

**Fix.** Until `disk remove --erased`, such a site ranks behind all other targets for the stripe's other groups. If it is
the only one, the scheduler copies the removed disk's own group back to it, which frees that group's site for the repair.

**Cost.** That exchange copies one more group, and the repair waits for it. An exchange that fails delays the repair by
about a minute.

**Still open.** The site gets the second group if the stripe has no margin left, if the alternatives keep failing, or if no
exchange exists, as when two sites have the same group on removed disks. In the last case the only alternative is to stay
degraded until somebody attests an erasure. That would break the promised recovery, in which the operator runs only
`disk replace`, and a dead disk cannot be told from a detached one. A disk that returns as an old image has its fragments
before any program runs.

**Failed attempt.** The scheduler was made never to use such a site. With two removed disks of one group, the lost group
was still not rebuilt after 50 grace periods, and a failing exchange stopped a repair for good
(`TestFailingExchangeDelaysARepairOnlyBriefly`). Those disks are usually dead, so that trades a saved file's margin for nothing.

**Test.** `TestSiteWithARemovedDiskGetsNoOtherGroup`, `TestFailingExchangeDelaysARepairOnlyBriefly` and
`test/reproductions/placement/detached_disk_keeps_second_group.py`. `TestLimitOnlyTargetGetsASecondGroupUnlessARemovedDiskIsErased`
tests this limit of the [trust model](../../../docs/promises.md#removed-disks).

**Regression test.** `TestSiteWithARemovedDiskTakesNoSecondGroup` in `test/regressions`.

**Later.** [A stripe with margin now waits](only_target_with_removed_disk_gets_second_group.md), and the two tests of the limit are replaced.
