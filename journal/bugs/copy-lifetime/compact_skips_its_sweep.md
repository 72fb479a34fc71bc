# `compact` skips its own sweep if that of another collection is due first

**Found by** a review of the code (a model).

**Trigger.** Snapshots of two collections expire just before a `compact` of the second, which leaves its expired data.

**Cause.** It asked for the first due sweep of any collection, and compared that with its own.

**Fix.** It asks whether its own is due.

**Test.** `TestSweepIsDueBehindThatOfAnotherCollection` covers the query. The command was not seen to fail, since the
leader sweeps within 5 s.
