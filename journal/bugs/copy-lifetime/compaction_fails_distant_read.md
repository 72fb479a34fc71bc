# Compactions make a granted read from a distant site exit 3

**Found by** an independent test of recorded histories (a model).

**Trigger.** plain use, no fault. A member 300 ms away runs `cat --source durable` of an unchanged, pinned 1 MB
file, while the owner repeats `protect` of other files and `compact`.

**Expected.** the bytes. "A compaction does not fail a read in progress."

**Got.** exit code 3 (denied) after 13 s of a 60 s timeout, in the seventh round: `stripe 11 holds no part of
version 6fb7… of "results"`.

**Runs.** 2 of 2; 1 of 1 control passed.

**Cause.** The core answered "denied" for a stripe from which a permitted file had moved. The client corrected that
answer three times, and a distant reader met more moves than that.

**Fix.** The core answers with a conflict if the reader is entitled to the file and its copy is elsewhere. Clients of
every release take that as a failed group, resolve the file again until their timeout, and then exit 4. "Unavailable"
was rejected, because it would make them avoid healthy stores. The client keeps its corrections: the previous
release's cores still deny, and a store checks only one file of a stripe, whose removal from a project denies the
others.

**Test.** `TestMovedCopyIsNotDenied`, and the script of this name in `test/reproductions`.

**Regression test.** `TestReadOutlastsMovesOfItsCopy` has the client's side. In virtual time, no delay of a reader made it meet
four compactions in a row, even without the fix.
