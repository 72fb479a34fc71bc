# An `unprotect` that timed out is applied after `--undo`, and the copy is deleted

**Found by** an independent test of the design (a model).

**Trigger.** rare fault. The link to the `durability` leader stalls for about 4 s. `unprotect --timeout 3s` exits 4.
The site's core crashes. `unprotect --undo` exits 0 through another core. The link recovers.

**Expected.** the copy stays, as a `revoke` fences a grant in flight.

**Got.** the copy is released afterwards, and deleted after the retention period: `cat` exits 3, "no durable copy
exists".

**Runs.** 3 of 3, each at the first attempt; 1 of 1 controls passed.

**Probable cause.** internal/state/durability/snapshot_release.go:89 does not fence a first batch, an undo leaves no
record (release.go:81), and internal/consensus/protocol/applier.go:142 accepts a command of any age. Inferred from
the code, which predicted the result.

**Same mistake elsewhere.** see bug-kinds.md, section 1.

**Status: open.** No fix has been tried yet. Suggested: reject a release that began before the last undo; record an
undo that changes nothing too.

**Test.** `test/reproductions/loss/timed_out_unprotect_overrides_undo.py`, an expected failure.
