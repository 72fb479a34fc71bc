# The audit judges the fetch of a tag by the project's current version

**Found by** an independent test (a model): `audit_omits_fetch_of_tag_after_managers_removal.py`.

**How it showed.** After a manager had removed a file, which a tag keeps, the audit of that file omitted a download of the tag. The test for the fix found the
reverse too: it listed that download for files that were added after the tag, or withdrawn from it.

**Cause.** The filter compared the additions and removals with the project's version at the read.

**Fix.** It takes the version that created the tag from the history, and the withdrawals from that tag up to the read. This also corrects stored records.

**Test.** `TestFetchOfATagConcernsThePathsThatTheTagServed`.
