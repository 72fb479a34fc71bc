# Refused snapshots take much of a slow link after an election

**Found by** a run of `slow_link_snapshot_never_completes.py` at a load of about 120 on 32 cores.

**How it showed.** Two shards still lagged after 66 MB, without any failed transfer in the log. Pausing the other cores in
turn, 16 times, gave the same result: three shards lagged after 65 MB. Four pauses took 53 MB, and none 41 MB.

**Cause.** A transfer survives an election, but the new leader starts its own. The receiver refuses that one only after
its chunks have filled the socket's buffers, and the leader repeats it. Those refusals are logged only for debugging.

**Fix.** A sender asks whether the receiver is busy, and sends chunks only once its header has been admitted. A receiver
ends a former leader's stream once it has passed that index.

| With 16 pauses | MB until no shard lags |
|---|---|
| Only the question | 62, 42 |
| Also the admission | 52, 42, 42 |
| Also the end of a former leader's stream | 46, 41 |

**Cost.** Two round trips before each snapshot.

**Tests.** `TestRefusedSnapshotSendsNoChunks`, `test/reproductions/hang/elections_waste_slow_link.py`. No test depends on the
end of a former leader's stream.
