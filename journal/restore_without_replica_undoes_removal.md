# A restore without any replica undoes a removal

**Found by** a search for siblings of [restore_serves_dropped_files_again](restore_serves_dropped_files_again.md) (a
model).

**How it showed.** A file was removed from a project after `core backup`, and every replica was deleted. After a restore
with `--allow-unknown-restrictions` and a new grant, the member read the file.

**Cause.** Only replicas record removals, withdrawals, transfers and unpublications.

**Fix.** Such a restore marks each project that has had files. The core refuses its `grant` and `transfer` until the
owner grants with `--confirm-restored-files`. The mark is in the project's history, so it needs no new command and
works for a backup of any version. A further restore takes it from the surviving replicas.

**Cost.** One flag in the first grant of each project. A core of an earlier release ignores the mark.

**Second fix.** A lost transfer returned a name to its former owner, and a lost `unpublish` served files again. Under
version 3, the directory lists the last 1,024 of both, by the name's ID, so any core or gateway tells the restore. Each
now changes the directory, which grows by some tens of KiB at most, and shows every member who received a name's ID.

**Still open.** A project's owner reads what a contributor withdrew. The directory cannot record withdrawals in the
same way: their paths, or hashes of those, would reveal file names to every member, and have no bound. Recording only
the collection would make the restore withdraw all its files, for good from tags and frozen projects, which breaks the
promise that the backup's copies are readable. Neither was built. Version 2 records no transfer outside the replicas.

**Tests.** `TestGatewaysAndAgentsKeepRestrictionsWithoutAnyReplica`,
`TestRestoreTakesTransfersAndUnpublicationsFromACachedDirectory`, and in `test/reproductions/access/`:
`restore_without_replica_undoes_removal.py`, `restore_without_replica_undoes_transfer.py`, and
`restore_without_replica_undoes_withdrawal.py`, an expected failure.
