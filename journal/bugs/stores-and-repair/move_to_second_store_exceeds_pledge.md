# A move to a site's second store was preferred without free pledge

**Found by** a review of the code (a model), and confirmed with the scheduler's test fixture.

**Symptom.** A site with a full pledge emptied one store. Its groups went to its other store, so it held both copies,
above its pledge, until the old ones were deleted, although other sites had room.

**Cause.** The fix of group_never_moves_to_second_store.md ranked that store first, whatever the free pledge.

**Fix.** Without free pledge for the group, the store ranks behind the other sites.

**Cost.** Such a move uses the site's link. If no other site can take the group, it still moves inside its site and
briefly exceeds the pledge, like a move between disks; otherwise the disks could never be removed.

**Test.** `TestGroupOfAnEmptiedStoreLeavesASiteWithoutFreePledge`.
