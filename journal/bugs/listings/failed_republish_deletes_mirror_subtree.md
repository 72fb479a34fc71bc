# A republish without a mount emptied that subtree in mirrors

**Found by.** An independent test, with the script `failed_republish_deletes_mirror_subtree.py`.

**Symptom.** `publish` failed for the directory, and the next refresh deleted it.

**Cause.** The scan ended the pending state, although the index had no earlier entries for what it skipped.

**Fix.** The last batch names the skipped paths, and mirrors keep them until a scan has indexed them.

**Cost.** Until then each scheduled scan is a whole update.

**Test.** `TestSkippedPathsOfARepublishStayUnconfirmedUntilTheyAreIndexed`, `TestTooManySkippedPathsBecomeTheirAncestors`.
