# The core of a site that is admitted again after a restore exits at every start

**Found by** an independent test of backup, restore and upgrade (a model).

**Trigger.** rare fault, runbook as written. `core backup`; site06 joins; restore the backup; step 3 resets and
starts every other core, site06's too; step 4 repeats site06's admission (`site invite`, `site join` with the same
disks, `site approve`).

**Expected.** site06's core copies the metadata and serves.

**Got.** "Site site06 is admitted", but its core exits at each start with `open the metadata …: it belongs to site
ID 6, not 1006`. The site stays `unreachable`. A second `core reset` avoids it; neither the message nor the runbook
says so.

**Runs.** 5 of 5; 2 of 2 controls (another reset before the join) passed.

**Probable cause.** step 3's start records the cached site ID in the empty replica.
internal/state/access/membership/restore.go:37 skips IDs, so the site gets another, and
internal/consensus/raftstore/identity.go:30 refuses the replica. Confirmed by the message and the control.

**Same mistake elsewhere.** none seen.

**Status: open.** No fix has been tried yet. Suggested: let a replica without any group take the new ID, or have
`site join` reset it.

**Test.** `test/reproductions/hang/readmitted_core_exits_after_restore.py`, an expected failure.
