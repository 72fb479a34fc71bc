# Behind one cut link, a revoked member lists files that were published later

**Found by** an independent test of the core (a model).

**Symptom.** With the link to the leader of `access` cut, a former member's `ls` printed a new file's name, size and hash for about 7 s.

**Cause.** The lookup checked the grant in a stale replica of `access`, and read a current shard.

**Fix.** Each batch carries its proposer's index of `access`, and the shard keeps the highest for each collection. A stripe's reservation
already records one. After its read, a lookup waits for that index and resolves the name again, if its first resolution was earlier.
A bound on the staleness was not built: it leaves a window, and a tight one ends lookups during a partition.

**Cost.** Two cached reads for each lookup of a collection, and one field of version 5. A site that is cut off between an entry of
`access` and a later batch answers no lookup of that collection. Under version 4, only stripes record the index.

**Test.** `TestReplicaThatMissesARevocationListsNoLaterName`.
