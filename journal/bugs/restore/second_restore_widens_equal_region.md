# A second restore replaced the backup's region with the default one of another history

**Found by** an independent test of recent fixes (a model).

**How it showed.** All sites were in `valley` and `north`. A restore lost a collection in `north`, and its owner published it again without
`--region`. After the restore of a newer backup it had region `valley`, and a site that joined only that region received a group.

**Cause.** The fix of `restore_without_later_site_widens_region` preferred the replica's region to an equal one of the backup, even if the
replica's history never had the backup's registration.

**Fix.** That preference applies only within the backup's history. Another history's region must be narrower.

**Test.** `TestRestoreIgnoresAnEqualRegionOfAnotherHistory`.

**Since [a restore selects whole groups](../../decisions/restore-selection.md)**, that fix and its test are gone. The agent's record now repeats the rules. `TestSecondRestoreKeepsTheNarrowerRegionOfItsBackup` has this history.
