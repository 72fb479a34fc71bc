# A member that is dropped during a compaction cannot repair its table

**Found by** an intermittent failure of `TestDifferentBadBlocksOnBothDisksAreRepaired`. eb77c12 then made the test
wait for compactions, which hid the bug.

**Symptom.** A table stayed corrupt on both disks, although each block had been intact on one of them.

**Cause.** The dropped member keeps a prefix of the table. The rebuild could not verify the unfinished table, and
erased that prefix. A merge also refused a former copy of another size.

**Fix.** The rebuild waits until the tables of which the former member has a part are closed. A merge accepts a
shorter former copy if the copies have an intact block in common and no intact blocks differ. Blocks that were written
after the drop have one copy until the rebuild.

**Tests.** `TestDroppedMemberRepairsTheTableThatWasBeingWritten`. `TestDifferentBadBlocksOnBothDisksAreRepaired` no
longer waits for compactions.
