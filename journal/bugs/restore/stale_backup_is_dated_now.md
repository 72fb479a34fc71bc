# A stale core's backup is dated now, and its restore silently drops earlier copies

**Found by** an independent test of the runbooks (a model).

**Trigger.** ordinary fault, then a restore. site07's core is down during a `protect` and a `user disable`. Four
voters fail. Runbook step 1 takes `core backup --allow-stale` at site07, "a surviving core". Two other running cores
have both changes.

**Expected.** a refusal, or the true time of the state. Steps 4 to 7 repeat only what followed the backup.

**Got.** exit 0, no warning, and `backup_time` is 10 s after both changes. The snapshot is gone, and the disabled
user works. Step 3 resets the cores that had them.

**Cause.** The header had the command's time, and the restore ignored the applied indexes of other cores, and their
silence.

**Fix.** A backup that no majority confirmed has the time of its last log entries. The restore names running cores and
own backups that are ahead, and sites that do not answer.

**Cost.** An administrator needs `--allow-data-loss` or `--without-site` to go on.

**Tests.** `TestUnconfirmedBackupHasTheTimeOfItsLog`, `TestRestoreConsultsTheSurvivingNodes`,
`test/reproductions/loss/stale_backup_is_dated_now.py`.
