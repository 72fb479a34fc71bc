# The core of a site that is admitted again after a restore exits at every start

**Found by** an independent test of backup, restore and upgrade (a model).

**Trigger.** rare fault, runbook as written. `core backup`; site06 joins; restore the backup; step 3 resets and
starts every other core, site06's too; step 4 repeats site06's admission (`site invite`, `site join` with the same
disks, `site approve`).

**Expected.** site06's core copies the metadata and serves.

**Got.** "Site site06 is admitted", but its core exits at each start with `open the metadata …: it belongs to site
ID 6, not 1006`. The site stays `unreachable`. A second `core reset` avoids it; neither the message nor the runbook
says so.

**Cause.** The empty replica had recorded the old site ID.

**Fix.** A replica without any group takes the new ID. The error for any other names `core reset`.

**Tests.** `TestOnlyAStoreWithoutGroupsTakesAnotherSiteID`,
`test/reproductions/hang/readmitted_core_exits_after_restore.py`.
