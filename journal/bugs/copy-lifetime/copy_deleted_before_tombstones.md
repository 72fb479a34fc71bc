# A snapshot returns an older version if federation version 2 deleted the later one

**Found by** a review of the fix of [snapshot_reverts_to_older_base_copy](../projects-and-snapshots/snapshot_reverts_to_older_base_copy.md) (a
model), and then shown with real processes.

**Symptom.** Version 1 saved a file twice, and a snapshot of another path carried it over. Version 2 deleted the later
copy. After the activation of version 3, the snapshot still returns the earlier one with exit code 0.

**Cause.** Version 2 writes no tombstone, and a snapshot stores neither entries nor counts for what it has from the base.

**No exact answer is possible.** Version 2's entries must apply as before, and two histories leave the same
records of the path and of the snapshot. In both, a frozen project holds the earlier copy.

1. An `unprotect` before the snapshot is undone, and one after it deletes the later copy. The read must fail.
2. The first `unprotect` deletes the later copy, and the second nothing. The read must return the earlier copy.

A later attempt looked for evidence in all of the group's state, such as the records of releases and deleted stripes. With
a second file that both `unprotect`s release and undo, the two histories leave the same bytes under every key. Failing the
read in both would make a retained version of the second history unreadable.

**Fix.** The read fails in both, with exit code 5, and `--snapshot 0` returns the remaining version. That applies to a path from the base
that overlaps a recorded release of version 2, and to every such path once records have been dropped. Only releases after the snapshot
were planned to count, but an earlier one can delete its copy after the snapshot too.

6960906 did not record when it activated version 3, only the last stripe ID. The reservation of the next surviving stripe bounds that
log index from above, and the activation of version 4 stores the bound. Releases of version 3 before it count as those of version 2.
An `unprotect` of version 1 has no record, so a deletion that it left to version 2 stays undetectable.

**Tests.** `TestVersion2StateDoesNotShowWhetherASnapshotHadADeletedCopy` compares the two histories.
`TestBaseIsUncertainOnlyWithinTheReleasesOfVersion2`, `TestSnapshotRefusesABaseVersionWhoseSuccessorVersion2Deleted`.
