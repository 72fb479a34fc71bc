# A disk that moved to another store and back cannot serve as a spare

**Found by** an independent test of stores and repair (a model).

**Trigger.** plain use, then one disk failure. Move one disk to the site's second store, and later back with `disk
add`. Another disk of the first store fails.

**Expected.** its fragment is rebuilt at once on the returned, empty disk.

**Got.** no repair in 45 s, although that disk is `up`, confirmed and empty. If it was only detached, the repair
happens.

**Runs.** 2 of 2; 1 of 1 control passed.

**Cause.** When a store forgot a moved disk, it dropped the queued deletions, but the manifests kept their retired
groups. With the disk back, those counted again, and nothing could confirm them.

**Fix.** From version 3 on the deletions stay queued, and whichever store of the site has the disk executes and
confirms them. A narrowing thus waits for them too. Retired groups that lost their deletions under version 2 are not
cleared.

**Test.** `TestDeletionsFollowAMovedDisk`, and the script of this name in `test/reproductions`.
