# An uncommitted removal in the restored replica hides a committed one

**Found by** the author of [the fix for a backup file](uncommitted_removal_hides_committed_one.md) (a model), in a variant of its script.

**How it showed.** As there, but the former leader restored its reset replica.

**Cause.** The source itself had the uncommitted removal, under the project version of the committed one.

**Fix.** If a running core of a later term lacks a change that the source has made to a name of both, the restore is refused, and names
that core as the source to use. With `--allow-unknown-restrictions` it proceeds, and each project's first grant needs a confirmation.
Renumbering the committed removal was considered but not built: updates, tags and transfers collide in the same way.

**Cost.** The refusal also follows an uncommitted change that hides nothing.

**Tests.** `TestRestoreRefusesAReplicaWithAnUncommittedRemoval`,
`test/reproductions/access/restored_uncommitted_removal_hides_committed_one.py`.

**Since version 4**, `TestUncommittedCommandsOfADeposedLeaderHideNoRestriction` replaces the script.
