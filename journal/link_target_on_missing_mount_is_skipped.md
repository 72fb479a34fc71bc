# `protect` exits 0 without the link targets on a missing mount

**Found by** an independent test of the agent (a model).

**Trigger.** ordinary fault. `results/scan.nii` links to `objects/1f3a`, and `objects` is a mount point that the
agent has recorded. It is unmounted during `protect survey:results`.

**Expected.** a failure that names the mount, as when PATH is the target itself.

**Got.** exit 0 and a complete snapshot, with the warning "its target does not exist". The index still has the
target, without a copy.

**Runs.** 3 of 3; 2 of 2 controls passed.

**Probable cause.** internal/server/agent/links.go:159 takes ENOENT for a dangling link without consulting the
recorded mount points. Inferred from code.

**Same mistake elsewhere.** internal/server/agent/reader.go:198. `cat` of the unchanged target exits 5, "content
changed", instead of 4 (the script prints this).

**Status: open.** No fix has been tried yet. Suggested: in both places, check the recorded mount points before
concluding absence. Pass such a target to the scan, which reports it as missing.

**Test.** `test/reproductions/loss/link_target_on_missing_mount_is_skipped.py`, an expected failure.
