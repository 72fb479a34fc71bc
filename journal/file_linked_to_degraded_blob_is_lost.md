# A file linked to a degraded blob does not survive two site losses

**Found by** an independent test of the documented limits (a model).

**Trigger.** ordinary fault. One of nine sites is destroyed. A copy of a saved file is protected under a new name.
Two more holders are destroyed.

**Expected.** the file survives, as new content does, or `protect` refuses.

**Got.** `protect` exits 0 with a new snapshot. Afterwards `cat` exits 4: "stripe 1 needs 5 of its 7 groups".

**Runs.** 2 of 2; 1 of 1 controls passed.

**Probable cause.** internal/state/durability/blob_reuse.go:49 (`IsUsable`) requires only `CopyReadable`; loss.go:96
ignores the margin. Inferred.

**Same mistake elsewhere.** unchanged files, and revived released copies, in a new snapshot (not run).

**Status: open.** No fix has been tried yet. Suggested: possible. Require the full redundancy that `CanReuse`
already tests. Otherwise upload the file and replace the blob, as for a lost one, or exit 4.

**Test.** `test/reproductions/loss/file_linked_to_degraded_blob_is_lost.py`, an expected failure.
