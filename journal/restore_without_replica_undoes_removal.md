# A restore without any replica undoes a removal

**Found by** a search for siblings of [restore_serves_dropped_files_again](restore_serves_dropped_files_again.md) (a
model).

**How it showed.** A file was removed from a project after `core backup`, and every replica was deleted. After a restore
with `--allow-unknown-restrictions` and a new grant, the member read the file.

**Cause.** Only replicas record removals, withdrawals, transfers and unpublications.

**Status: open.** The restore refuses by default and revokes every grant, so nothing is served until the owner grants
again. A fix needs a second record of each removal outside the cores, which was not tried.

**Test.** `test/reproductions/access/restore_without_replica_undoes_removal.py`, an expected failure.
