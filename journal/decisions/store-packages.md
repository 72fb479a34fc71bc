# The packages of the store

**Problem.** One package had 7,500 lines, and its struct `server` 85 methods and 31 fields. Every loop could reach the
state of every other.

**First cut:** `disk` ← `fragment` ← `scrub`, `reconcile`, `repair` ← handlers. It leaves no package for the correction of a
single stripe, which reads, deletions, scrubs, reconciliations and repairs all call. In `fragment`, it would have put a
queue, a state file and two loops among the file formats.

**Choice.** `correction` lies between `fragment` and the loops, and `deletion` is a fourth loop. Each loop has its own
struct. A `ViewSource` is the only state that they share besides the disks, because "no view is older than an earlier one"
must hold across loops.

The tests that start a whole store stay in the top package: each injects a fault into one part and checks another. That
costs two methods of `disk.Set` that only tests call.
