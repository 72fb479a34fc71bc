# The audit of a released duplicate drops the reads of its key

**Found by** the whole-system model, in `order` seed 2.

**Trigger.** plain use. `a` and `b` have equal content, and are saved and fetched. `unprotect data:b` expires.

**Expected.** `audit data:b` lists the `read-keys` records that it listed before.

**Got.** Only the `fetch` records, with exit code 0. A seed that opened the content without a fetch of `b` left no trace there.

**Cause.** The stripe's record names only `a`. The filter found the other paths of that content among the saved versions.

**Fix.** It also takes the current versions.

**Limit.** Once both the original and its copy are gone, nothing records which content the path had. `audit data` still has the records.

**Test.** `TestAuditFollowsASeedToTheOtherPathsOfItsBlobs`.
