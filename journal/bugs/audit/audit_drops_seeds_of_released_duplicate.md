# The audit of a released duplicate drops the reads of its key

**Found by** the whole-system model, in `order` seed 2.

**Trigger.** plain use. `a` and `b` have equal content, and are saved and fetched. `unprotect data:b` expires.

**Expected.** `audit data:b` lists the `read-keys` records that it listed before.

**Got.** Only the `fetch` records, with exit code 0. A seed that opened the content without a fetch of `b` left no trace there.

**Cause.** The stripe's record names only `a`. The filter found the other paths of that content among the saved versions.

**Fix.** It also takes the current versions.

Once both the original and its copy were gone, the records were still omitted. The filter now reads the traces, which name the stripes of
each deleted copy.

**Limit.** The traces have paths that a project never had, so its audit omits the seeds that opened only a duplicate which has left it.
The audits of the whole project and of the collection's path have them. Keeping every seed for such a path was tried, and named
users who never had the file's key (`TestSharing/readers`).

**Test.** `TestAuditFollowsASeedToTheOtherPathsOfItsBlobs`.
