# A restore revives an ended maintenance window, and drops a running one

**Found by** an independent test of the operator's tools (a model).

**How it showed.** After the backup, one site ran `site resume` and another `site away`. After the restore, the first
was away again for 30 days, and the second was up.

**Cause.** The restore took neither the window nor the state of a site from the newest directory.

**Fix.** That of [restore_drops_plans_of_sites](restore_drops_plans_of_sites.md), whose script does not end a window.

**Tests.** `TestRestoreKeepsLaterPlansOfSitesAndTheirEnd`,
`test/reproductions/placement/restore_reverts_maintenance_windows.py`.

**Since version 4**, `TestPlansAndLimitsOfSitesThatFollowTheBackupAreRestored` replaces the script.
