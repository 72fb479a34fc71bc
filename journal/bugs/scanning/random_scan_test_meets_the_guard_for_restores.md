# The random scan test fails when its changes look like a restore

**Found** by one run of `.ci/run`, with seed 9086663615757813845. After a directory was deleted and created again with one of its files, the scan
kept the directory's other entries, and `TestScanEqualsReferenceAfterRandomChanges` expected them gone.

**Cause.** The test was wrong. All of its files have one size and one mtime, so that history equals the start of a restore, for which a scan
withholds deletions and reports a failure. The property tests also drew a new seed in each run, so the case appeared only now and then.

**Fix.** Only after such a history does the test accept failures. They must name absent paths, and the index must equal the reference once the deletions
are confirmed. 2,100 further random cases passed. Setting that seed for all property tests was [tried and undone](../../decisions/changed-tests.md).
