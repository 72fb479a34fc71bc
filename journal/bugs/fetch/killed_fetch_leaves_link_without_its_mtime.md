# A killed fetch leaves a link without its mtime

**Found by** a tester (a model), with the script `repeated_fetch_keeps_wrong_mtime_of_link.py`. 359f116d has it too.

**Symptom.** Every repetition exited 0, and the link kept the time of the kill.

**Cause.** A new link gets its final name before its mtime, and a fetch corrects the attributes of an existing entry only with `--overwrite`.

**Fix.** A fetch sets the mtime of a correct link whose mtime equals its ctime, and so was never set.

**Rejected.** A temporary name costs a rename for each link, and a link cannot be locked, so no sweep could tell an abandoned one from that of a running fetch.

**Cost.** A user's own link with the same target gets the indexed mtime too.

**Test.** `TestRepeatedFetchSetsOnlyTheMtimeOfALinkThatHasNone` fails without the fix. The script holds.
