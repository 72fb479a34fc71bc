# A disk that moved to another store and back cannot serve as a spare

**Found by** an independent test of stores and repair (a model).

**Trigger.** plain use, then one disk failure. Move one disk to the site's second store, and later back with `disk
add`. Another disk of the first store fails.

**Expected.** its fragment is rebuilt at once on the returned, empty disk.

**Got.** no repair in 45 s, although that disk is `up`, confirmed and empty. If it was only detached, the repair
happens.

**Runs.** 2 of 2; 1 of 1 control passed.

**Probable cause.** internal/state/durability/moved_disks.go:32 drops the disk's queued deletions but leaves the
manifests' `RetiredGroups`. When the disk returns, `listPlacements` counts them again, and no deletion remains to
confirm. Inferred from the code.

**Same mistake elsewhere.** a store whose groups were rebuilt elsewhere before its disks moved and returned: the
site stays illegal for those stripes' other groups (inferred).

**Status: open.** No fix has been tried yet. Suggested: remove the retired fragments with their deletions, or
transfer the deletions to the new store.

**Test.** `test/reproductions/hang/disk_moved_back_is_never_a_spare.py`, an expected failure.
