# A cut link stalls a Raft snapshot for a minute

**Found by** a tester (a model).

**Symptom.** A core that was receiving a snapshot when its link to the leader was cut silently got its vote after 61 s, although a relay existed.

**Cause.** The sender gave up its connection, but the receiver kept the dead stream until its own keepalive ended after 60 s, and refused every other
stream of that group.

**Fix.** `GetSnapshotProgress`, which precedes each stream, ends the open one if it belongs to the same transfer, or has waited 20 s for a chunk. The
received chunks stay. With the original script, the vote returned after 14 s.

**Cost.** One goroutine for each chunk of 512 KiB. Below 200 kbit/s for one snapshot, a new leader replaces the previous leader's transfer.

**Test.** `TestSnapshotResumesBesideItsSilentStream`, which took 61 s before, and takes 3 s.
