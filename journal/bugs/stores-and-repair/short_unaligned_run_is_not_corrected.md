# A short run of bad sectors across a 4 KiB boundary is not corrected

**Found by** an independent test: `short_unaligned_run_is_not_corrected`, with two sectors of 512 bytes.

**Cause.** The correction tried only ranges that start at a multiple of 4 KiB, although any range of the parity's size follows from the rest.

**Fix.** It tries each multiple of 512 bytes. **Test.** `TestUnalignedRunAndFlippedBitsAreCorrectedTogether`.

**Open.** The parity is 1/256 of the file rounded *down* to 4 KiB, so a run just below 1/256 can exceed it. Rounding up changes the size of every
fragment file, and needs a new fragment format and another charge of the pledges. `TestParityCoversA256thOfTheFile` is the expected failure.
