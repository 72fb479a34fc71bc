# Keepalives kill every Raft snapshot on a slow link that is never interrupted

**Found by** an independent test of size and load (a model).

**Trigger.** ordinary fault. A reset core copies four shards of 10 MB from several leaders over a link of 4 Mbit/s.

**Expected.** it catches up after about 41 MB.

**Got.** after 65 MB all four shards still lag. About every 20 s each sender logs "keepalive ping failed to receive
ACK within timeout" and starts again, so the link stays saturated. One sender alone completes 41 MB at 3 Mbit/s.

**Runs.** 2 of 2; 1 control passed.

**Probable cause.** internal/network/transport/dialer.go:30,38-39. The logs confirm the keepalive. Inferred: the
ping queues behind megabytes of data, and the receiver's only other frame is a window update per 4 MiB. So a
connection under about 1.7 Mbit/s is closed; with six leaders that is a link of 10 Mbit/s.
internal/consensus/link.go:59 paces by the sender's link only. Real buffers may be smaller than the simulator's.

**Same mistake elsewhere.** every gRPC stream with bulk data, such as the Raft lanes (not run).

**Status: open.** No fix has been tried yet. Suggested: acknowledge chunks and bound the unacknowledged bytes;
resume transfers.

**Test.** `test/reproductions/hang/slow_link_snapshot_never_completes.py`, an expected failure.
