# A partitioned replica lists names after a revocation

**Found by** a review of the manual's limits (a model).

**How it showed.** A member's site was cut off, and the grant was revoked. 35 s later, `ls` at that site listed the
project's files.

**Cause.** Lookups use the local replica for up to an hour without a majority. Reads of content need one.

**Status: a limit of the trust model, and every fix breaks another promise.** Take two histories in which a site is cut off at the same moment.
In one, the owner then revokes the grant; in the other, nothing happens. The site receives the same messages in both, so
its `ls` gives the same answer in both.

| Choice | Promise that it breaks |
|---|---|
| The site refuses | `ls`, `stat` and `find` answer during a partition, for up to an hour |
| `revoke` waits until the site's hour is over | Writes need only a majority, and resume within 3 s of the loss of a leader |

The names and hashes are those that the member could list before the revocation: the replica receives no later ones.

**Test.** `TestLimitPartitionedReplicaListsEarlierNamesForAnHour`
tests this limit of the [trust model](../../../docs/promises.md#partitioned-replicas).
