# `archive` skipped a directory named `.nfs2025` silently

**Found by.** An independent test, with the script `archive_skips_nfs_named_directory_silently.py`.

**Symptom.** `archive && rm -r` deleted the only instance of its files.

**Cause.** The pattern of files that were deleted while open was applied to directories, and the last scan named no match.

**Fix.** Such a directory is indexed. Each skipped file is a failure, unless `--accept-loss excluded`.

**Test.** `TestArchiveFailsForEachLossThatIsNotAccepted`.
