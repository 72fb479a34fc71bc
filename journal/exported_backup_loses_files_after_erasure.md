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

**Still open.** The restore cannot use content that a `protect` saved again. Those sources still wait for the last export, unless they hold erased or narrowed data. Compactions by cbb6760
left no copies.

**Tests.** `TestRestoreFollowsSuccessiveCompactions`, `TestCopiedManifestsEndTheRetentionOfSources`,
`TestRestoreRecoversATargetAtLaterSitesAndStores`, `TestOnlyAStoredBackupEndsTheRetentionForThePreviousOne`, `testErasure`,
`test/reproductions/loss/exported_backup_loses_files_after_erasure.py`, and
`backup_lacks_store_of_compacted_stripe.py` beside it.
