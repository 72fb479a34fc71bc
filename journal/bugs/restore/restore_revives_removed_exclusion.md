# A restore revives a removed exclusion, and `protect` exits 0 without those files

**Found by** an independent test of restores and regions (a model).

**Trigger.** `publish --exclude raw`; `core backup`; `publish --remove-exclude raw`; `protect`; restore. The agent
runs throughout.

**Expected.** step 7's `protect` saves raw/ again, or fails.

**Got.** exit 0, "0 new files", no warning. raw/ is in no later snapshot. Neither the runbook nor the restore's
output asks to repeat `--remove-exclude`.

**Runs.** 2 of 2; 1 of 1 controls and 1 of 1 runs of cbb6760 passed.

**Cause.** The agent and the restore both took the union of the backup's exclusions and the later ones.

**Fix.** The core tells the agent the log index of each collection's last registration. If the agent's record is at
least as late in the same history, its exclusions replace the restored ones; so do those of a later replica of the
same history. If a pattern may have been removed and the indexes do not prove it, it stays, and `protect` fails and
names it until the owner publishes again. Recording removals only in the agent was rejected: an outdated record would
publish files that were excluded again.

**Cost.** One field in `BeginEpochResponse`, which reads each collection's history.

**Tests.** `TestRemovedExclusionIsDroppedOrReported`, `TestRestoreRemovesAnExclusionOnlyWithinOneHistory`,
`test/reproductions/loss/restore_revives_removed_exclusion.py`.
