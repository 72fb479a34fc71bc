# An undetected bit flip uses up the tolerance

**Found by** a review of the manual's limits (a model).

**How it showed.** With one flipped bit, `status` showed the full margin. After the loss of two sites and another disk
of the same group, the file was unreadable.

**Cause.** The store discarded a whole cell for one wrong bit. A group's parity covers one cell in each row, and that row
had lost two. A flip in a header was worse: the correction deleted the file before it rebuilt it.

**Fix.** Joint decoding cannot help: without two groups and one fragment, the other cells have no redundancy left. But the
damaged cell has. CRC32C has Hamming distance 4 at a cell's size, so it locates one flipped bit. If local parity fails, the
store corrects up to one bit in each cell and header section. Other damage has the checksum of one flip about once in
8,000 cells, so the result is used only if the whole fragment has the manifest's hash. Reads, copies, decodes and local
rebuilds share that path, and the file stays until its replacement is synced.

**Cost.** Until it is rewritten, each request that needs such a fragment reads all of it twice. No format changes.

**Remainder.** [Damage to more than one bit of a cell](undetected_bad_sector_uses_up_tolerance.md).

**Test.** `TestFlippedBitAndLostFragmentAreCorrectedLocally`, `TestDamageWithTheChecksumOfOneFlipIsNotServed` and
`test/reproductions/loss/undetected_bit_flip_uses_up_tolerance.py`.

The first script held in 2 of 4 runs. It waited 10 s after the flip, in which six cores each probed one of the group's 16
data cells, so about a third of the runs would correct the flip first. The store is now paused from before the flip until
the disk is wiped.
