# A rename during a refresh dropped the directory

Found by an independent test, `rename_during_refresh_drops_directory.py`. The refresh deleted the old name, never wrote the new
one, and exited 0.

**Cause.** Each page reads the current index, and the new name sorted before the listing's position.

**Fix.** The core reports a deletion during the listing, and the mirror [lists
again](../../decisions/pending-scans.md#renames-during-a-listing).

**Cost.** Up to four listings for a collection that loses files all the time.

**Test.** `TestMirrorKeepsAFileThatIsRenamedDuringItsListing`, `TestMirrorLearnsOfADeletionDuringItsListing`.
