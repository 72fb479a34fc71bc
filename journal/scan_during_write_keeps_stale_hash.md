# After a scan during one long write call, `publish` and `protect` keep the old content

**Found by** an independent test of the agent (a model).

**Trigger.** plain use. One `pwrite` rewrites 128 MiB in place, slowly (low priority, busy CPU). A `publish` runs
during the call. Five seconds after the writer's exit: `publish`, `protect`.

**Expected.** both have the new bytes.

**Got.** both exit 0. The new snapshot restores the old bytes.

**Runs.** 3 of 3; 2 of 2 controls passed. With 1 GiB at full speed, 0 of 2.

**Probable cause.** Linux sets ctime when a write begins, not when it ends. internal/server/agent/scan/read.go:155
trusts the hash although the lease failed (dataset/metadata_linux.go:172), so scan/examine.go (`isUnchanged`) never
reads the file again, even on IN_MODIFY or IN_CLOSE_WRITE. The old hash has a copy, so `protect` reads nothing
either. Inferred from code.

**Same mistake elsewhere.** background scans, the inode index, and asynchronous direct I/O (not run).

**Status: open.** No fix has been tried yet. Suggested: record a file as untrusted if the lease shows a writer.
Where leases are unavailable, hash once more if its ctime was first seen in that scan. Give IN_CLOSE_WRITE
`ScopeContent`.

**Test.** `test/reproductions/loss/scan_during_write_keeps_stale_hash.py`, an expected failure.
