# A snapshot restores an emptied directory that its lookups deny

**Found by** an independent test of the clients (a model).

**How it showed.** A saved directory's only file was deleted, and `protect` of that file's path recorded the removal.
The whole restore created the directory, but `ls --snapshot 2` omitted it, and its fetch exited 3 with "is not in
snapshot 2; the last snapshot that has it is 2".

**Cause.** A protect records the directories above its path as parent directories, whether or not an entry remains
beneath them. Lookups skip parent directories, since their entries imply them.

**Fix.** The cursor of a snapshot presents a parent directory without entries as an empty directory. That also corrects
existing snapshots, which a change to the staging would not. The directory has no copy, so `ls -l` does not mark it as
durable, and `project add --snapshot` still takes it only as a parent.

**Cost.** One more seek for each directory in a listing of a snapshot; it was not measured.

**Tests.** `TestEmptiedDirectoryOfASnapshotIsListed` and
`test/reproductions/wrong/emptied_directory_is_absent_from_snapshot_lookups.py`.

**Regression test.** `testEmptiedDirectoryIsListed` in `test/regressions`.
