# `--snapshot 0` omitted the files of a directory that was once a link

**Found by.** An independent test of the changes to copies and projects (a model).

**Symptom.** A directory was replaced by a link and moved back, with a project's protect each time. `fetch --snapshot 0`
exited 0 without the directory's earlier files. The fix of `snapshot_has_file_and_directory_at_one_path` introduced
this.

**Cause.** The reader of the base hid each copy that was older than a file at an ancestor, even if a later descendant
had replaced that file. The listing for a protect compared only the copies of one path, so it recorded no new pin.

**Fix.** Only a file that the tree shows hides anything, which also repairs data of version 1. The listing for a protect
asks the same reader as a restore, so a hidden current version is saved again.

**Cost.** When a directory returns, its deleted files return in `--snapshot 0` too, as the base records no deletion. If
a directory returned unchanged under version 1 or 2, nothing recorded that, so the base shows the link, also where a
snapshot carries it over. `--snapshot 0` with an earlier `--at` should still read the files, and the next protect saves
them again.

**Test.** `TestBaseIsATree`, `TestSnapshots/returned`.
