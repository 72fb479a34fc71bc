# An interrupted Raft snapshot starts again from its first byte

**Found by** an independent test of size and load (a model).

**Symptom.** A reset core whose link was cut for 25 s after each 15 MB had not copied a shard of 31 MB after 60 MB.

**Cause.** The receiver discarded its chunks, and the sender opened a new view for each attempt.

**Fix.** A transfer has a random ID. After an interruption the sender keeps its view, asks with `GetSnapshotProgress`
how many chunks arrived, and skips those. The leader retains the log after the snapshot meanwhile, within the existing
limit. A restart of either core, a transfer from a new leader, or a peer of an earlier release starts from the first
chunk.

**Cost.** Both ends hold an interrupted transfer for up to 5 minutes: a view at the sender, and tables and up to about
8 MiB of memory per group at the receiver.

**Tests.** `TestInterruptedSnapshotResumes`, `test/reproductions/hang/interrupted_snapshot_transfer_restarts.py`.
