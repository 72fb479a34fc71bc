# An interrupted Raft snapshot starts again from its first byte

**Found by** an independent test of size and load (a model).

**Trigger.** ordinary fault. A reset core copies a shard of 31 MB at 12 Mbit/s. Its link is cut for 25 s after each
15 MB. The script resets the core instead of waiting for a log compaction; both need a snapshot.

**Expected.** the transfer resumes, and ends after about 31 MB.

**Got.** after 60 MB and three cuts, the applied index of the shard is still 0. Without cuts it catches up after 30
MB.

**Runs.** 2 of 2; 1 control passed.

**Probable cause.** internal/consensus/snapshot.go:152 discards the received chunks, and line 82 opens a new view
for each attempt. A silence of 20 s closes the connection (internal/network/transport/dialer.go:38). Confirmed by
the byte counts.

**Same mistake elsewhere.** slow_link_snapshot_never_completes needs no cut at all.

**Status: open.** No fix has been tried yet. Suggested: keep the sender's view and the receiver's tables for some
minutes, and resume after the last received key.

**Test.** `test/reproductions/hang/interrupted_snapshot_transfer_restarts.py`, an expected failure.
