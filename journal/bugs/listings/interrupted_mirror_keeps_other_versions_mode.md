# An interrupted mirror kept another version's modes

Found by an independent test, `interrupted_mirror_keeps_other_versions_mode.py`. After a killed switch to another tag and a switch
back, files had the other tag's modes and mtimes.

**Cause.** The attributes were changed before their records were on the disk.

**Fix.** A marker is synced before the first such change. A run that finds it corrects every own file whose stamp differs. Doing
that in every run would undo the reader's `chmod`, and a record for each file would cost a sync each.

**Cost.** One sync in a run that changes attributes.

**Test.** `TestMirrorRevertsTheModeThatAKilledRunHasSet`.
