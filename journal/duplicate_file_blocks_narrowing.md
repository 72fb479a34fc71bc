# One duplicate file makes a legal narrowing impossible

**Found by** an independent test of the documented limits (a model).

**Trigger.** plain use. `north/` and `south/` have the same 10-byte LICENSE. Protect all; narrow `north` to north;
narrow `south` to south.

**Expected.** exit code 0: south has four sites with room.

**Got.** exit code 6: "paths with equal content share their data". After `unprotect survey:south`, exit code 6
again.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Probable cause.** internal/state/durability/wider_blobs.go:68 and wider_data.go:213. A collection has one blob for
each hash, so the first narrowing moves the other path's data too. Confirmed by the message.

**Same mistake elsewhere.** none found.

**Status: open.** No fix has been tried yet. Suggested: possible. Key blobs by hash and region, and split one when a
narrowing covers only some of its paths. Alternatively save the second path as a format 1 copy, as its first
`protect` would, and drop its trace.

**Test.** `test/reproductions/other/duplicate_file_blocks_narrowing.py`, an expected failure.
