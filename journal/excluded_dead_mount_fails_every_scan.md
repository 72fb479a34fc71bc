# An excluded path whose stat fails still fails `publish` and `protect`

**Found by** an independent test of the agent (a model).

**Trigger.** ordinary fault. An indexed directory is a FUSE mount whose server has exited. The owner runs `publish
--exclude /remote --confirm-deletions`, then `protect`.

**Expected.** the path leaves the index, and both exit 0.

**Got.** both exit 1 and name the excluded path. The snapshot is incomplete.

**Runs.** 2 of 2; 2 of 2 controls (excluded beforehand) passed.

**Probable cause.** internal/server/agent/scan/examine.go:53 handles a stat error before it tests the filter, so the
record stays. Inferred from code.

**Same mistake elsewhere.** a stale NFS handle or a damaged inode (not run).

**Status: open.** No fix has been tried yet. Suggested: test the filter with the recorded type before the stat.

**Test.** `test/reproductions/other/excluded_dead_mount_fails_every_scan.py`, an expected failure.
