# A rejection after a write ends every core

**Found by** a review of the design (a model).

**Symptom.** By reading: the report of a store with a new address and its 1,025th disk, or a list of sites with a used ID, was
rejected after a write. Every core would stop at that entry, also after a restart.

**Cause.** The entries of one task share a Pebble batch, so the writes of one could not be discarded, and `durability` reported a
storage failure.

**Fix.** The applier notes the length of the batch before each entry. After `kv.LateRejectionError` it rebuilds the batch up to
there, restores the running hash and returns the rejection. A compaction that finds references left is rejected in the same way.
The rule needs no version, since earlier releases stop at such an entry and never have a state after it. An overlay or an undo
log would have slowed every write.

**Cost and limits.** A late rejection copies the batch. Other entries pay two integers.

**Tests.** `TestRejectionAfterAWriteDiscardsOnlyThatEntry`.
