# A truncation that a read finds leaves the disk's other truncated files counted

**Found by** a review of the reconciliation by directory entries, and reproduced in a package test.

**Trigger.** Several files of a disk with over 4,096 are truncated in place. A read, a scrub or `fsck` finds and rebuilds
one. The others gave margin until the turn of their inodes, for up to five days, and the disk could be confirmed with them.

**Cause.** Only a mismatch that a pass had met itself made the next pass read every inode.

**Fix.** Each correction counts the fragments that are missing or have a wrong size or header, and a pass reads every
inode of a disk whose count has grown. A flipped bit in a cell does not count. The count does not survive a restart.

**Test.** `TestTruncationThatACorrectionFindsMakesTheNextPassReadEveryInode`.
