# In a full region, released data in shared stripes is never deleted

**Found by** an independent test of the core (a model).

**Trigger.** Protect until exit code 6, and release half of each stripe. `compact` exits 6, and no byte returns.

**Cause.** The target of a compaction had to leave the room for repair, like new data, although it frees more than it
takes.

**Fix.** From version 3 on, a target in the region of its sources that is no larger than they may use that room, if no
replaced stripe of its collection awaits deletion. The agent halves a refused plan, and `compact` continues after each
deletion.

**Cost.** Until the sources are deleted, the room for repair can be short by one batch for each collection.

**Test.** `TestOneCompactionAtATimeUsesTheRepairRoom`, and the script of this name in `test/reproductions`.
