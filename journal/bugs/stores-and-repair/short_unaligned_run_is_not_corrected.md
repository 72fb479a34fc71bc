# A short run of bad sectors across a 4 KiB boundary is not corrected

**Found by** an independent test: `short_unaligned_run_is_not_corrected`, with two sectors of 512 bytes.

**Cause.** The correction tried only ranges that start at a multiple of 4 KiB, although any range of the parity's size follows from the rest.

**Fix.** It tries each multiple of 512 bytes. **Test.** `TestUnalignedRunAndFlippedBitsAreCorrectedTogether`.

**Open.** The parity is 1/256 of the file rounded *down* to 4 KiB, so a run just below 1/256 can exceed it. The released format permits no fix.
No decoder recovers more erased bytes than the parity has, and no field holds its size: every release derives it from the geometry, or from the file's
size, and takes another size for damage. Rounding up needs a new fragment format, a rewrite of every file and another charge of the pledges.
`TestParityCoversA256thOfTheFile` is the expected failure.
