# A retention skipped the archived target of a link

**Found by.** An independent test, with the script `retention_skips_archived_link_target.py`.

**Symptom.** `protect --retain-until` warned that the target did not exist, and `unprotect --archived` then released it.

**Cause.** The agent resolved links only in the file system.

**Fix.** `linktree.currentTree` continues a dangling chain among the archived entries, which `ListArchivedNodes` supplies, and also follows archived links.

**Cost.** One call to the site's core in each protect of a subtree. It needs a read barrier only if the collection has an archive.

**Test.** `TestRetentionFollowsLinksThroughArchivedEntries`.
