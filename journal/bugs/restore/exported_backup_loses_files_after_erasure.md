# An exported backup loses the neighbours of an erased file

**Found by** a search for siblings of
[restore_after_compaction_loses_saved_files](restore_after_compaction_loses_saved_files.md) (a model).

**How it showed.** Two files shared a stripe. After `core backup`, one was released and compacted away. The restore of
that backup, with `--allow-data-loss`, could not read the other.

**Cause.** The compaction moves the remaining file to a stripe that the export lacks. It waits for later backups at
three cores, but not for another export.

**Fix.** The stores of a target keep a copy of its manifest and items, and `core restore` moves the references of
deleted stripes into such targets. Origin addresses survive every compaction, so no chain of switches is stored, and a
copy lives exactly as long as its fragment. A source whose targets have copies at three sites no longer waits for the
last export, so `compact` exits 0 at once again.

| Other option | Why not |
|---|---|
| Wait for the next export | It delays erasures and narrowings past their promised times |
| Take the targets from a surviving replica | With a replica, nobody needs the older backup |
| Require the copies for every switch | A full disk or a slow link would then block an erasure |

**Cost.** One call to each store of a target, for at most 5 s, and two small files there, which hold file names.

**Later stores and sites.** The first fix rejected a target with a store that the backup lacked. The restore now adds
that store as down and its site as lost, and asks it for its stripes at the manifest's address. The site gets an ID
from the top of the range: its own could be given out again after a second restore of the same backup, and a clash
stops `syncSites` for good. A run that admitted the site again showed its group readable. From reading, a site that is
admitted again outside the stripe's region makes `placement.Validate` refuse that stripe's repairs until a compaction
replaces it.

**Content that was saved again** has a new record, so no origin address of the backup leads to it. Each commit that
saves content or a part of it again now copies its manifest too, and every copy carries the salts and ranges of the blobs
whose roots it has. The items would not do, because a compaction strips `parts` and `dropped_ranges`. After the moves,
the restore replaces each blob that is still lost, if it finds every range of a later one in such stripes or in the
backup's base blob. Runs recovered a file of 1.2 GiB in two stripes, and one that a compaction had then moved. The
sources still wait for the last export, since a commit does not require the copy.

**Reused blocks and duplicates** are in ordinary stripes, which had no copy, and copying every manifest would add a round of disk
writes to each commit. A protect now plans no base for content that it saves again. Refusing duplicates as well was planned, but a
hash has one blob, so such a file would have stayed in record format 1. Instead, from version 4 on, `Apply` marks every stripe of the
replacing content, and the core copies those manifests, and again before it deletes the source. The restore finds a lost copy of
format 1 by its hash rather than its path, and also links it to a blob of the backup itself.

The tests had passed every manifest to the restore, also those of which no store has a copy. They now pass only the marked ones.

**What remains** is reported by `core restore` as lost: a copy omits blobs beyond [1,048,576 further ranges](manifest_copy_omits_fragmented_blobs.md), compactions by cbb6760 left no
copies, and a record of format 1 is found only with the same blocks.

**Tests.** `TestRestoreFollowsSuccessiveCompactions`, `TestCopiedManifestsEndTheRetentionOfSources`,
`TestRestoreRecoversATargetAtLaterSitesAndStores`, `TestOnlyAStoredBackupEndsTheRetentionForThePreviousOne`, `testErasure`,
`test/reproductions/loss/exported_backup_loses_files_after_erasure.py`, and
`backup_lacks_store_of_compacted_stripe.py` and `backup_lacks_resaved_content.py` beside it;
`TestRestoreFindsContentThatWasSavedAgain`, `TestRestoreFindsACopyOfFormat1ThatWasSavedAgain`,
`TestRestoreFindsContentThatWasSavedAgainOnALaterBase` and `TestRestoreFindsCopiesOfFormat1ThatWereLinkedToADuplicate`.
