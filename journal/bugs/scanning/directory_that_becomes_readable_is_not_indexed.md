# A directory that becomes readable is not indexed

**Found by** a tester (a model), with the script `directory_that_becomes_readable_is_not_indexed.py`. 359f116d has it too.

**Symptom.** Another user filled a directory with mode 0700 and then gave it 0755, as `cp -a` does. An agent without root neither indexed nor watched it until the scheduled scan.

**Cause.** The notification of a mode covers only the directory itself.

**Fix.** The watcher remembers the directories for which a scan lacked the permission, and a round scans the subtree of each that is among its paths. The round decides, and not the
notification, which can precede the failure.

**Rejected.** Scanning the subtree after every change of a directory's attributes would repeat a large scan for each `touch`.

**Cost.** At most 131,072 paths in memory for each collection.

**Test.** `TestRoundIndexesADirectoryThatHasBecomeReadable` fails without the fix. The script holds.
