# A fetch fails as corrupt while row damage is repaired

**Found by** a tester (a model).

**How it showed.** With three or more groups damaged in different rows, 3 of 29 fetches exited 5 while repair moved a group. A repetition succeeded.

**Cause.** The reader took three corrupt groups in any rows for a corrupt stripe. The failing row lacked its third group only because that had
moved, and a fetch loads the manifest again only after "unavailable".

**Fix.** The error is that of the failing row. **Cost.** None is known.

**Test.** `TestShortageIsCorruptOnlyIfOneRowHasThreeCorruptGroups`, which fails without the fix.
