# A crash leaves the record of a refused read

**Found by** reading the code (a model).

**How it showed.** A core logs a read while it confirms its replica. If it crashed before it had retracted a refused one, `audit` listed a plain fetch.
So it did, without a crash, for a read or change that failed because no other site acknowledged its record.

**Cause.** Nothing in the log told a confirmed record from one that was never decided.

**Fix.** Such a record has a flag, and the inventory, which is saved every second, has the time before which all are decided. After a restart, `audit` marks
the later ones as unconfirmed. They include the reads that were served in the last second. A record that no other site acknowledges is retracted.

A synced confirmation before each read would let `audit` omit the others. It was not built: it adds an fsync to every read, and an image from between
the two writes would hide a served read, unless the confirmation also waited for another site.

**Still open.** A `protect` or release that fails after its record keeps that record. Its proposal can time out and still commit, so the core does not know.

**Test.** `TestReadWithoutAStoredDecisionIsUnconfirmedAfterACrash`. The retraction of an unacknowledged record has no test of its own.
