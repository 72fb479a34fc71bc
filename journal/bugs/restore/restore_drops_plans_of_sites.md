# A restore drops an absence, an unfinished leave and a declared loss

**Found by** reading, as a sibling of
[restore_reverts_pledge_and_disk_removal](restore_reverts_pledge_and_disk_removal.md) (a model).

**How it showed.** Sites that were away, draining and declared lost were all up after the restore of an earlier backup.

**Cause.** The restore took only finished departures from later directories, and cleared the plans of its own site.

**Fix.** It takes each site's plans and state from the newest directory, and also their end by `site resume`. A
directory of another history undoes no departure, since it may stem from an earlier backup. The restoring site keeps
its window and its leave; only its loss ends, because it is the only voter.

**Tests.** `TestRestoreKeepsLaterPlansOfSitesAndTheirEnd`, `test/reproductions/placement/restore_drops_plans_of_sites.py`.

**Since [a restore selects whole groups](../../decisions/restore-selection.md)**, that fix and its test are gone. `TestRestoreKeepsPlansOfSitesAndTheirEnd` and
`TestPlansAndLimitsOfSitesThatFollowTheBackupAreRestored` cover the plans of a surviving replica.
