# `core restore` drops confirmed copies that its own reset replica has, without --allow-data-loss

**Found by** an independent test of the operator's tools (a model).

**Trigger.** the runbook, on main at e7600e8. Backup, `protect`, the other cores stop (their gateways run), `core
reset`, `core restore`.

**Expected.** the refusal that a running core causes.

**Got.** exit code 0 without any flag; the later copy is gone, although seven replicas on disk had it.

**Runs.** 3 of 3 restores were accepted, and 1 of 1 read failed; 1 of 1 controls passed.

**Probable cause.** internal/cli/recovery, listBetterSources looks only at running cores and archived backups, not
at witness.extract.Indexes. The restoring core is always stopped, so its replica never counts: the sole survivor's
case. listSilentSites counts a site as having answered if only its gateway has, although its stopped core may have
later metadata and backups.

**Same mistake elsewhere.** stores that do not answer are skipped by findDeletedStripes without a refusal (read).

**Status: open.** No fix has been tried yet. Suggested: count a reset replica that is ahead, and say how to back it
up (or restore from it); count a site whose core is silent as silent.

**Test.** `test/reproductions/loss/restore_discards_later_replica.py`, an expected failure.
