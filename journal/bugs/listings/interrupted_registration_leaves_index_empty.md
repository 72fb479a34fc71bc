# An interrupted `publish` leaves the index empty, and the next snapshot lacks its files

**Found by** seed 6 of the whole-system model, in 2 of about 14 runs on a loaded machine.

**Symptom.** After a restore, `publish --move` was repeated by its client because the gateway restarted, and exited 0. `protect images:b/f2` exited 0 with a
snapshot that lacked that file. A run with more output showed every other entry as superseded, so the index lacked them too.

**Cause** (by reading; the test shows the wrong listing). An unpublication ends an incarnation, and a later command deletes its entries from the shard. A restore
proposes no such command, and an interrupted `unpublish` may not. The next registration proposes it after its own entry. If that call is interrupted between
the two, the agent lists the old entries, and takes them for indexed. The repeated registration, or its first batch, then deletes them.

**Fix.** An agent lists nothing while the shard has an earlier incarnation. Readers were already refused in that state.

**Cost.** One read of the shard for each page of an agent's listing. An agent that had this fault before the fix keeps its wrong stat cache.

**Test.** `TestAgentListsNoEntryThatItsFirstBatchWillDelete`.
