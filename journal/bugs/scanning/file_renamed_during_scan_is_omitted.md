# A file that is renamed during a scan is absent from a complete snapshot

**Found by** an independent test of the clients (a model).

**How it showed.** While `protect` hashed a large file, a finished one moved from `incoming/` to `done/`. The command exited 0, and its
snapshot had the file under neither name.

**Cause.** The listing runs far ahead of the hashing. The scan took the absence of a listed file for a deletion, and had already listed
its new directory.

**First fix, replaced.** Commands scanned everything again if a listed path had vanished. That missed a file that moved from an
unlisted directory to a listed one (2 and 6 of 12 protects among 15,000 directories), and a directory that was renamed while
another file was hashed. It also hashed growing files three times, and left out `publish` and the targets of links.

**Fix.** Every command's scan stores each directory's ctime and a digest of its entries in the stat cache. Up to three rounds
then stat the directories, compare the changed ones with the records, and scan only the paths that differ. A ctime within its
tick, or on a file system without a reliable one, proves nothing, so the digest is compared instead; no round waits for a tick.

| Case | Rule |
|---|---|
| An instrument keeps creating files, so all rounds run | The last round deletes nothing. Otherwise one rename in it could lose both names |
| A round finds a new file that is being rewritten | It is a failure only if its birth time precedes the command |
| A directory is renamed and renamed back | The parent of each absent path is compared whatever its ctime |

**A wrong guess.** The ctime at the listing seemed a sufficient baseline. But the records are examined in an earlier pass, so a
rename between the passes kept the old path, or the replaced file's hash. A test failed on that in one of its first runs. A
directory whose ctime differs from its record is now compared too.

**Not chosen.** Recording a vanished path as missing would fail every protect of a directory with temporary files. Scanning a
changed directory's subtree would repeat the whole scan for one new file in the root.

**Cost.** One `stat` for each directory and round; [measured](power_loss_leaves_stale_hash.md).

**Not covered.** A path that moves again during the rounds (P23). A new file that is renamed between the scan and its upload is
missing, with exit code 5: beside a writer whose temporary name existed half of the time, 3 of 8 protects failed, as with 6960906.

**Tests.** `scan/renames_test.go`, `TestNetworkFileSystems/rename`, `TestPublish/instrument`.
