# A bad sector beside a flipped bit is not corrected

**Found by** an independent test: `bad_sector_with_flipped_bit_is_not_corrected`.

**Cause.** The trailer's correction and that of single bits were alternatives, and each had to give the whole file its hash.

**Fix.** Bits are corrected first, and the trailer is applied to the result. A flip in the run's own cell has no checksum to locate it, and
the parity copies it into the run. `LocateFlippedPair` finds both, since their distance is a multiple of the parity's size.

**Cost.** Damage that nothing corrects takes a search of up to 136 offsets, with one pass over a cell's bits for each.
The first version computed each bit's syndrome again for each offset, and a `verify` of a destroyed copy took ten times as long. One table of 2 MiB now has them.
A run that destroys the header also destroys the cells' checksums, so several further flips are then found only if their copies fall into different sections.

**Test.** `TestUnalignedRunAndFlippedBitsAreCorrectedTogether`.
