# A stale core's backup is dated now, and its restore silently drops earlier copies

**Found by** an independent test of the runbooks (a model).

**Trigger.** ordinary fault, then a restore. site07's core is down during a `protect` and a `user disable`. Four
voters fail. Runbook step 1 takes `core backup --allow-stale` at site07, "a surviving core". Two other running cores
have both changes.

**Expected.** a refusal, or the true time of the state. Steps 4 to 7 repeat only what followed the backup.

**Got.** exit 0, no warning, and `backup_time` is 10 s after both changes. The snapshot is gone, and the disabled
user works. Step 3 resets the cores that had them.

**Runs.** 3 of 3; 2 controls passed.

**Probable cause.** internal/server/core/backup/file.go:39 stamps the command's clock, which
internal/cli/recovery/restore.go:135 reports. `requireNoMajority` (restore.go:171) receives the other cores' applied
indexes and ignores them. Confirmed by reading.

**Same mistake elsewhere.** step 1 prefers this backup to newer automatic ones, so it can also predate a compaction;
not run.

**Status: open.** No fix has been tried yet. Suggested: report the log's time. Refuse, without an override flag, if
a reachable core of that history is ahead, and name it.

**Test.** `test/reproductions/loss/stale_backup_is_dated_now.py`, an expected failure.
