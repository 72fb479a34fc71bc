# A copy that a deleted tag has kept cannot be read

**Found by** an independent test.

**How it showed.** After a prune and `project delete`, `ls --versions` listed the copy, but no command read or pinned it.

**Cause.** `--snapshot 0` had only marked copies, and the sweep marks no held one. A released copy whose snapshots had expired was in no tree either.

**Fix.** `--snapshot 0` has every referenced copy that no entry of a snapshot records. That needs no stored flag, so it covers existing copies.

**Cost.** Such a listing also reads the entries of each path.

**Tests.** `TestSnapshot0HasACopyThatOutlivesItsSnapshots`, and the script `copy_kept_by_deleted_tag_cannot_be_read.py`.
