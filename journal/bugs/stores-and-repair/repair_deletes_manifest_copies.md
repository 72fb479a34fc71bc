# Replaced disks take every copy of a manifest with them

**Found by** an independent test of the operator's tools (a model).

**How it showed.** After `core backup`, an erasure compacted a stripe. Every fragment disk was then replaced, one at a
time. No disk had a file in `manifests/` any more, and the restore of that backup lost the file that was kept.

**Cause.** The copies of [exported_backup_loses_files_after_erasure](../restore/exported_backup_loses_files_after_erasure.md) were
written once, and each is deleted with the fragment beside it. A repair wrote fragments only.

**Fix.** Before a store acknowledges a repaired, moved or supplied group of such a stripe, it gets the copy from a core
with `GetRepairManifest` and writes it to two disks of the new group. The former group is deleted only after that
acknowledgement. A stripe that saved content again now records `supersedes_stripes`, so that the store can tell.

| Other option | Why not |
|---|---|
| The core sends the copies after `FinishRepairs` | A crash between the two loses them, and a batch would need a queue |
| Copy the file from the former disk or another store | Those may be dead, and every repair of any stripe would have to ask |
| Fail the repair without a copy | The stripe needs its group more. The store logs a warning |

Copies at other stores still name the former placement. Adoption corrects that after a restore, as for the backup's own
stripes.

**Cost.** One call and two synced files for each repaired group of such a stripe, outside the repair budget.

**Tests.** `TestRepairCopiesTheManifestToTheDisksOfTheNewGroup`, `TestRestoreFindsContentThatWasSavedAgain`, and
`test/reproductions/loss/repair_deletes_manifest_copies.py`.
