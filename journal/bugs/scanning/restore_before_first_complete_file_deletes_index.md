# A restore that has completed no file is taken for deletions

**Found by** an independent test (a model).

**How it showed.** A root was emptied while its agent was down, and a `fetch` had created only directories and partial files. The scan
emptied the index, and the repeated `fetch` exited 0 with no file.

**Cause.** Such a root was not empty, and counted as an incomplete copy only with one complete file.

**Fix.** A root without an original is also an incomplete copy if it has a temporary file of a fetch, or only directories that were born
after the recorded files. A subdirectory that was born after an absent file's record is now examined too: it is an incomplete copy if it
has no original, and a copy or a temporary file of a fetch.

**Not chosen.** Refusing every root without a file, or every directory that was created again. A drained queue and regenerated output
would need `--confirm-deletions`.

**Cost.** One open and one `statx` for each ancestor of a deleted path. A directory without an original is listed up to 65,536 entries.

**Not covered.** Another tool's restore within its first file, which looks like new output. A subdirectory that was emptied but kept ([fixed later](refilled_directory_is_taken_for_deletions.md)), or
that has no birth time and gets its former inode number, among other originals. A deletion that a scan has indexed before the restore.

**Tests.** `TestRestoreThatHasBegunDeletesNothing`, `TestDrainedOrRegeneratedDirectoryNeedsNoConfirmation`. Script:
`restore_before_first_complete_file_deletes_index.py`.
