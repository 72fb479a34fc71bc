# An archived link hid an archived directory for good

**Found by.** An independent test, with the script `archived_link_hides_archived_directory_permanently.py`.

**Symptom.** `fetch` exited 0 without the files, and no release could cover the link alone.

**Cause.** An archived entry hides the records beneath its path, and outlives its original.

**Fix.** `archive` fails for such an entry, and does not hold it. One that an earlier release has archived still hides them.

**Test.** `TestArchiveRefusesAnEntryThatWouldHideArchivedFiles`.
