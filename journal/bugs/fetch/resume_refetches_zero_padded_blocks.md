# A file of zero-padded records is not resumed

**Found by** an independent test of the clients (a model).

**Trigger.** ordinary fault. Interrupt the fetch of a file of 4 KiB records that each end in 512 zero bytes, and
repeat it.

**Expected.** only the missing blocks are transferred.

**Got.** 59 of 96 blocks were correct in the partial file, and the next fetch transferred all 96. It costs only time
and traffic.

**Runs.** 2 of 2; 1 control (padding of 0xff) passed.

**Cause.** inferred. internal/fetch/destination/prepare.go:173 counts a block as present only if its last
512 bytes are not zero. The comment there accepts that; the manual states no such limit.

**Same mistake elsewhere.** blocks that became holes should be requested again too (not run).

**Fix.** A marker file beside the partial file has one byte for each complete block that ends in zeros, holes
included. A trailer inside the partial file was rejected: without locks, another process could write it after the
file has got its final name.

**Test.** `TestBlocksThatEndInZerosAreResumed`, which fails without the fix, and
`test/reproductions/other/resume_refetches_zero_padded_blocks.py`.

**Regression test.** `testResumedFetchKeepsPaddedBlocks` in `test/regressions`.
