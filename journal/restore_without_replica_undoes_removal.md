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

**Still open.** Owners are not checked: a lost transfer returns a name to its former owner, and a project's owner reads
what a contributor withdrew. No node but a core records either, so the survivors are the same with and without that
command, and refusing every owner would break the promise that the backup's copies are readable. Agents are no general
witness of `unpublish` either: it goes to a core, and works while the agent is down.

**Tests.** `TestGatewaysAndAgentsKeepRestrictionsWithoutAnyReplica`,
`test/reproductions/access/restore_without_replica_undoes_removal.py`, and `restore_without_replica_undoes_transfer.py`
beside it, an expected failure.
