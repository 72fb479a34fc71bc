# An adoption assigns a missing fragment to a full disk

**Found by** a review of the code (a model).

**Cause.** The last working disk was chosen, whether or not it had room.

**Fix.** Under version 3 a disk with room is preferred.

**Test.** `TestAdoptionGivesTheMissingFragmentADiskWithRoom`.
