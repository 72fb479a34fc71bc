# `--snapshot 0` and `--at` restore a replaced version after a file is reverted

**Found by** an independent test of durable copies (a model).

**Trigger.** plain use. A file has content A, then B, then A again. After each change, run `project update study`
and `protect study:` (all exit 0). Then `cat survey:results --snapshot 0`.

**Expected.** A, which the last protect saved.

**Got.** B, with exit 0. `--at` with the present time also returned B (seen once).

**Runs.** 3 of 3; 2 of 2 controls (new third content) passed.

**Probable cause.** `FindBaseCopy` orders copies by protect time, but a project's protect never updates that time
for an existing copy. internal/server/core/catalog/join.go:202 reports the copy as needing nothing if `IsAfterBase`,
and internal/state/durability/copy_writer.go:88 appends `ReprotectedNs` only for the base. Inferred from the code;
matches the control.

**Same mistake elsewhere.** pinning a snapshot's copy (internal/state/durability/release.go:81) records no time
either (not run).

**Status: open.** No fix has been tried yet. Suggested: append `ReprotectedNs` when a project's protect pins a copy
that is not the path's latest.

**Test.** `test/reproductions/wrong/project_protect_revert_restores_stale_version.py`, an expected failure.
