# Files that `protect PATH` found on a new mount are deleted when it is unmounted

**Found by** an independent test of the agent (a model).

**Trigger.** ordinary fault. Mount a disk on the collection's existing directory `instrument`; `protect
survey:instrument/run1`; unmount before the next scheduled scan (10 minutes); `publish`; `protect survey:`.

**Expected.** both fail and name the missing mount.

**Got.** both exit 0. The five files leave the index, and the new snapshot lacks them and is complete, so prune
rules count it.

**Runs.** 3 of 3; 2 of 2 controls (`protect survey:instrument`) passed.

**Probable cause.** only `walkDirectory` calls `recordMountPoint` (internal/server/agent/scan/scan.go:332).
Ancestors of a scanned path go through `examineDirectory` (scan/directory.go:13), which does not, and a mount causes
no notification. Inferred from code.

**Same mistake elsewhere.** `project add` of a path, and the scan of link targets (not run).

**Status: open.** No fix has been tried yet. Suggested: call `recordMountPoint` in `examineDirectory`.

**Test.** `test/reproductions/loss/path_scan_does_not_record_mount.py`, an expected failure.
