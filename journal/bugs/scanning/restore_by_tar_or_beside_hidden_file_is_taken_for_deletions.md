# A restore by tar, beside a hidden file or of the last files is taken for deletions

**Found by** a tester (a model), as gaps of [the fix for emptied directories](refilled_directory_is_taken_for_deletions.md).

**How it showed.** During a partial restore, `publish` exited 0 and deleted the other files from the index, and `project update` from a project. The restore was a `tar xf`,
or `rm raw/*` had left `.gitkeep`, or no restored file was among the first 4,096 by name.

**Cause.** A copy needed its recorded mtime in nanoseconds, any original ended the probe, and so did its 4,096th file.

**Fix.** A copy may have an earlier mtime within the same second. A rewritten file has a later one. The rule of three copies ignores hidden originals,
continues beyond 4,096 files until it meets an original, and covers the root too. The rule of one copy still respects hidden originals, so a `cp -p` of one file needs no confirmation.

**Cost.** The probe of a directory has no fixed bound: it takes one `stat` for each deleted or replaced file before the first original. Its time was not measured.

**Not covered.** A restore that keeps no mtime or rounds it up, and one beside a visible original. The rule of three copies applies only to local file systems.

**Why no rule covers those.** Each leaves the same files, inodes and times as a plain use that must need no confirmation. A restore without mtimes equals a deterministic program
that writes fewer outputs than before. One beside an original equals `cp -p` of three files and a deletion. In the other direction, `gzip`, `gunzip` and a deletion between two scans equal
an unfinished restore, and there the refusal is the safe answer. A wrong deletion leaves the snapshots as they are, and the next scan indexes each restored file.
`TestRestoreThatResemblesNewOutputDeletesNothing` and `TestDeletionAfterARewriteOfAllFilesWithTheirMtimesNeedsNoConfirmation` are the expected failures. The network mount has none.

**Test.** `TestPartialRestoreOfAnotherToolDeletesNothing`, `TestDeletionBesideAHiddenFileAndOneCopyNeedsNoConfirmation`.

**Regression.** The first fix took any earlier mtime in the same second for a truncated one. Two directories with files of equal size that were renamed over each other
then counted as a restore, which failed `testUndoneRename`. The mtime must now equal the recorded one at a usual resolution.
Two files can still have such mtimes by chance. So a local file whose ctime equals its mtime, and that was born no later, is no copy: nothing has set its mtime.
`TestDirectoriesWithEqualMtimesThatAreRenamedOverEachOtherNeedNoConfirmation` failed without that.
