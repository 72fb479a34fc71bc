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

**Third fix.** A project's owner, who needs no grant, read what a contributor had withdrawn. Paths or their hashes in the directory
would reveal file names to every member, and recording only the collection would withdraw all its files from tags for good. So under
version 3 the directory has each contributor's withdrawal encrypted. The key derives from the random 64-bit ID of the project's first
stage and from its creation time, which every backup with its items already has. The restore decrypts the records, and applies them as
those of a replica. `audit` no longer sends stage IDs.

**Its cost.** Each such withdrawal changes the directory, which holds up to 64 KiB of them, and shows every member the project's ID and
the length. A manager who kept the raw audit replies of an earlier release can decrypt that project's records.

**What that left.** The directory must be bounded, so it lacked a withdrawal with over 8 KiB of paths, and those before the last 64 KiB.
Nor did it have an owner's own removals, which matters if the project was transferred later. Version 2 recorded nothing there.

**Final fix.** Every restore [suspends](../../../docs/operations/suspension.md) each collection, also for a project's owner, until its own owner has seen
its shared files and confirmed them. The mark and the sealed withdrawals [are gone](../../decisions/restore-selection.md). An owner who confirms without
repeating a removal that no source has shares the file again.

**Tests.** `TestProjectOwnerReadsNoFileOfALargeWithdrawalThatARestoreMayHaveLost`, `TestGatewaysAndAgentsKeepRestrictionsWithoutAnyReplica`,
`TestRestoreTakesTransfersAndUnpublicationsFromACachedDirectory`.
