# `unprotect --undo` exits 0, but a project's saved version is later deleted

**Found by** an independent test of durable copies (a model).

**Trigger.** plain use. `protect study:`; a mistaken `unprotect survey:results`; a routine `protect survey:`;
`unprotect survey:results --undo` within the retention period (exit 0). Later: edit the file, `protect survey:`,
`snapshot prune --keep-last 1`.

**Expected.** the release is undone, so the pinned version stays saved.

**Got.** after the retention period, `cat study:survey/results` exits 5: "no durable copy exists".

**Runs.** 3 of 3; 2 of 2 controls (undo before the protect) passed.

**Probable cause.** internal/state/durability/snapshot_stage.go:226: `claimCopy` cancels the release and clears
`IsPinned`. internal/state/durability/release.go:81 then skips the copy, which is no longer released, and the undo
still succeeds. Inferred from the code; matches the control.

**Same mistake elsewhere.** `claimCopy` runs at staging, so a failed or interrupted protect should clear the pin too
(not run).

**Status: open.** No fix has been tried yet. Suggested: record the cleared pin until the release's deletion time,
and let the undo restore it; or keep the pin.

**Test.** `test/reproductions/loss/undo_after_protect_loses_project_copy.py`, an expected failure.
