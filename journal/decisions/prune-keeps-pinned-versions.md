# A prune keeps the versions that projects pin

**Problem.** A lab shared a file, deleted the original, protected the collection again and pruned. After the retention period the
grantee's fetch exited 5. Only tags, freezes and `protect PROJECT:` kept a copy, and neither the dry run nor `status` warned.

Items are in `access` and a shard, and copies in `durability`, so no single `Apply` sees both.

| Option | Result |
|---|---|
| A hold for every item | One more replicated key per file in each `project add`, also for files that are never saved. Holds also refuse `unprotect` |
| Only a linearizable read of the items before the deletion | An addition that has read the snapshot can be published after that read |
| The addition checks its copies again after it is published | It would fail with its item already visible |
| **A provisional release, a fence in `access`, then the read** | Chosen. An addition pays no round trip |

**Design.** The sweep marks the copies that a project pins, and releases the others with the log index at which it began. Before
deleting those, the proposer commits that index to `access`, and looks for items again. A stage carries the `durability` index that its
core had applied, and is outdated below the fence. So an addition is either published before the read, or repeated with the snapshot
gone. `Apply` deletes a swept copy only for a command that names its fence, which also stops a deletion that was delayed past a later
sweep. The index is that of the sweep's beginning and not of each batch: otherwise a long sweep would restart a long addition every 5 s.

Marks have an index of their own. The leader compares them with the items only when a project of that collection or a mark has
changed, so the end of a pin costs no scan of the collection until its retention period is over.

A lookup finds the pins itself when a copy has only pruned snapshots. Marks made at the prune would have lagged behind
`project add --snapshot` and `project remove`, and `delete_after` with them. Such marks were
[added later](../bugs/copy-lifetime/copy_deleted_soon_after_its_last_pin.md), but a lookup still does not rely on them.

**Under version 3** a leader of this release leaves pinned paths out of its sweeps, without the fence. A leader of 6960906 still deletes them.
A copy that version 3 has swept looks like one that `unprotect` released, and was at first deleted. The collection's last 1,024 unprotects
are recorded, so it now counts as swept if none of those may cover it. If one may, it is deleted: no pin overrides an owner's erasure.
That loses a pinned copy if the unprotect was undone. Keeping every copy in doubt would instead cancel each erasure of version 3 whose snapshots
were pruned too, which is far more common. `TestPinCancelsASweepOfVersion3AfterAnUndoneUnprotect` is an expected failure.
A later search for other evidence found none: version 3 stored no time of an unprotect or of a sweep, and no mark of an undo.

**An omission.** A kept copy was in no tree, so its owner could list it but read it only through the project, and not at all after a
mistaken `project remove`. The tree of `--snapshot 0` now has each copy that was ever marked. `--at` does not, since it would show part of a pruned snapshot.

**The report** counts by path. A renamed file counts as deleted although its blob stays: an exact count needs the expiring copies of
each hash in memory.

**Tests.** `TestAdditionBetweenASweepAndItsDeletionKeepsTheCopy`, `TestAdditionDuringADeletionIsOutdated`,
`TestSweptCopyIsDeletedOnlyAfterTheFenceOfItsOwnSweep`, `TestLifetimesOfSharedVersions`, `TestPendingPruneKeepsPinnedVersions`.
