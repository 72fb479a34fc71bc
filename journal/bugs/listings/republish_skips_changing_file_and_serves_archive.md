# A republish that skipped a changing file served its archived version

**Found by.** An independent test, with the script `republish_skips_changing_file_and_serves_archive.py`.

**Symptom.** A reader got the replaced version, and a mirror deleted another changing file.

**Cause.** As for [a missing mount](failed_republish_deletes_mirror_subtree.md).

**Fix.** Unstable files count as skipped, and a reader without `--with-snapshots` is refused the archived versions within skipped paths.

**Test.** `TestCollectionReaderGetsNoArchivedVersionUntilARepublishHasScanned`.
