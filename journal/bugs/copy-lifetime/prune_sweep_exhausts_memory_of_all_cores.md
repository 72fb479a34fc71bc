# The sweep after a prune exhausts the memory of every core

**Found by** an independent test (a model).

**Symptom.** One log entry swept 61,000 versions of 280 files. Every core exceeded its documented memory, and reads stalled.

**Cause.** A batch was bounded by its paths, but `Apply` changes every version of each.

**Fix.** The proposer ends a batch after 2 MiB of work: 512 bytes and the path for each entry, copy and hold that it reads. From
version 5 on, `max_work_bytes` also ends `Apply` within a path, and the proposer repeats the command until it is complete. A
fixed number of repetitions would be unsafe: the end of a sweep forgets the aborted stages, whose entries must all be gone.

**Cost and limits.** Sweeps take more entries. An entry still reads all versions of its last path, and before version 5 also
changes them.

**Tests.** `TestSweepOfManyVersionsIsSplitByWork`, `prune_sweep_exhausts_memory_of_all_cores.py`.
