# A schedule keeps sharing a deleted file whose duplicate has its mtime

**Found by** a tester (a model). A regression of 463cb3f5.

**Symptom.** A file is copied with `cp -p` to a mirrored path that no run saves, and is deleted after a later run. Members still read the deleted path.

**Cause.** One state of the index cannot tell that from a rename.

**Fix.** Each update [records the duplicates that it sees](../../decisions/renames-in-scheduled-updates.md), and an item stays only if its content has gained a path since.

**Cost.** A log command of federation version 5, when the duplicates change. An update that withholds an entry reads the mirrored entries three times instead of once.

**Test.** `TestScheduleTellsARenameFromTheDeletionOfADuplicatedFile`.
