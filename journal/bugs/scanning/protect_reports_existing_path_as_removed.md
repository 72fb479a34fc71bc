# `protect` reports an existing path as removed

**Found by** a tester (a model), while the agent's state disks ran out of inodes intermittently.

**Symptom.** `protect NAME:PATH` exits 3 and says that the path does not exist, although its snapshot has saved it.

**Cause** (by reading). `stageScan` takes a nil result of `FindRecord` for absence, which is also the result for a failed stat cache and for its empty replacement.

**Open.** No fix was tried. The absence should come from the scan itself. `test/knownissues/wrong` has the script.
