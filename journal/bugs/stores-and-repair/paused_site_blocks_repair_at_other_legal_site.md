# A paused site blocks a repair that another site could take

**Found by** a tester (a model), on 359f116d.

**Symptom.** A lost group has two legal targets: a site that has paused repair, and the owner's. The stripe stays at margin 1 for the whole pause, and `status` does not warn.

**Cause.** `ListReplacements` keeps only the targets with the lowest penalty, which drops the owner's site. The scheduler applies pauses afterwards, and has no target left.

**Fix.** One function, `getExclusion`, holds every reason for which the scheduler avoids a site: a restored rule, a suspension, a removed disk and a pause.
The searches for a target, an exchange and an eviction apply it before they rank the sites. If only a paused site could take the group, `status` warns with `repair_paused`.

**The same mistake elsewhere.** A group on two failed disks of a paused site waited for its own store. A site with a removed disk ranked before a store with three failures,
which was then never tried again, and no eviction was tried beside it. `repair_without_target` blamed "earlier fragments" at a site that a restored rule excludes.

**Cost.** A pause can now cause evictions and exchanges at other sites, and a group with two failed disks crosses the link whole instead of waiting.

**Changed tests.** `TestPausedSiteTakesOnlyRepairsWithoutMargin` required no warning during a pause, and now requires exactly `repair_paused`.
`TestGroupOnTwoFailedDisksFetchesOneFragment` relied on this bug to hold a group at one paused site, and now pauses all.

**Test.** `TestSchedulerFindsEveryRepairOfAnExhaustiveSearch` injects up to twelve faults into federations of five to seven sites. It then tries every placement, exchange and spare disk
against the state machine's validation, and checks the warning. Of its 300 seeds, 65 failed before; none of 8,000 fails now. It does not search for evictions.
`TestFailingTargetIsRetriedBesideASiteWithARemovedDisk` and `TestRepairKeepsToARegionThatIsRepeatedAfterARestore` have the other cases.
