# A lookup returns an older version after a failover

**Found by** an independent test (a model), with the script `lookup_returns_older_version_after_failover.py`.

**Symptom.** A profile's `stat` shows a new version. Its core stops, and the next `stat` shows the previous one, from a partitioned replica. The same followed
a reply from a shard's leader, once the link to it failed, or was so congested that a forwarded lookup timed out (`lookup_returns_older_version_on_congested_link.py`).

**Cause.** `min_positions` has only the profile's own writes.

**Fix.** Replies have the positions that they have read, and the profile sends them with later lookups (package `readpositions`).

| Detail | Reason |
|---|---|
| A position names its core, which skips its own | A reader can see an entry before the applied index advances, so the position is an upper bound. Waiting for it would stall local lookups during each write |
| gRPC calls have them in the trailer | An absent path is an error, and a deleted file must not return |
| A shard's position is checked after the choice of the leader | A forwarded lookup would otherwise first wait for the lagging replica |
| A checked position is replaced, also by a lower one | No log reaches the positions of an undone restore |

A limit on the reply's staleness needs no new field, but would end the lookups at a partitioned site, which are promised for an hour.

**Cost.** A replica without a majority refuses a profile that has read a later state elsewhere, and on a congested link such a profile waits for the leader. A profile creates and removes one empty file for each position that advances.
The table has the CPU time of client and core together for one lookup on a lookup connection: three alternating runs of 96,000 lookups, without writes, on a machine with a load average of several hundred.
Full links and the index benchmark were not measured.

| Encoding | No tracking | 3 positions | 10 positions |
|---|---|---|---|
| Protobuf messages, the first attempt | 10.2 to 12.6 µs | 13.1 to 14.7 µs | 17.8 to 20.1 µs |
| 20 bytes each, chosen | 10.3 to 11.6 µs | 11.3 to 11.9 µs | 11.3 to 11.8 µs |

**Limits.** Cores of 359f116d neither report nor check positions. A power loss at the client can lose the latest ones, a read-only profile needs none, and a gateway keeps its users' in memory.

**Tests.** `TestLookupIsNeverOlderThanAnEarlierOneOfItsProfile` and `TestOnlyACheckedPositionIsReplaced`.
