# A retained snapshot returns an older version with exit 0 after `unprotect`

**Found by** an independent test of backup, restore and upgrade (a model).

**Trigger.** plain use. Under 35c7da3, save version 1 of a file, freeze a project with it, and save version 2.
Upgrade. `protect` another path: snapshot 1 has version 2. `unprotect` the file, which releases version 2 and
refuses the held version 1. The retention period ends.

**Expected.** `cat --snapshot 1` returns version 2 or fails ("Released paths fail").

**Got.** exit 0 with version 1, which that snapshot never had, and no warning from `cat`. `ls --snapshot 1` shows
the other hash and size.

**Runs.** 4 of 4; 2 of 2 controls (the first protect scans the file) passed. A tag's hold does the same.

**Probable cause.** internal/state/durability/tree.go:175 (`FindBaseCopy`), called at
internal/server/core/catalog/snapshot.go:139, selects the latest base copy that still exists at the time of the
read. Nothing records that a later one was deleted. Inferred from the code.

**Same mistake elsewhere.** internal/server/core/durabilityservice/snapshot_diff.go:325; probably `--at` before the
first snapshot and `project add --snapshot` (not run).

**Status: open.** No fix has been tried yet. Suggested: keep a tombstone for a deleted base copy while an earlier
one of its path exists, and fail the read.

**Test.** `test/reproductions/wrong/snapshot_reverts_to_older_base_copy.py`, an expected failure.
