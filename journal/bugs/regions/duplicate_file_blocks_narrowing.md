# One duplicate file makes a legal narrowing impossible

**Found by** an independent test of the documented limits (a model).

**Trigger.** plain use. `north/` and `south/` have the same 10-byte LICENSE. Protect all; narrow `north` to north;
narrow `south` to south.

**Expected.** exit code 0: south has four sites with room.

**Got.** exit code 6: "paths with equal content share their data". After `unprotect survey:south`, exit code 6
again.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Cause.** A collection has one blob for each hash. The first narrowing moved it for both paths, and a blob never
moves between unrelated regions.

**Fix.** From version 3 on, the core names the copies that share such a blob with other paths. The agent saves them
again in format 1, as first protects in both regions would have, and the blob stays with the other paths. The stripes
that the blob has left must still be deleted before the confirmation. Keying blobs by region was rejected as a change
of the stored format. A version whose original is gone is [read from its copy](duplicate_without_original_blocks_narrowing.md).

**Cost.** Each such file is stored again, uncompressed and with the unsalted label of format 1.

**Test.** `TestRegions//a_shared_blob_is_saved_again_in_a_second_region`, and the script of this name in
`test/reproductions`.
