# An agent panics if a metadata disk is lost while it starts

**Found by** seed 2 of the fault campaign in CI, which printed only "process site01-agent crashed", twice: once for the exit,
and once for a panic in the log. The logs were not kept.

**Trigger.** The disk with the stat cache is erased or unmounted between two operations of Pebble's `Open`.

**Failed attempts.** Five runs of that seed, one of them under the race detector, showed no crash. Nor did erasing the caches of
running agents over 100 times in two more runs, 40 s of random erasures beneath concurrent users of the cache, or 3,000 starts on
files with flipped bits. The histories gave the lead: that agent has no collection, the seed kills its site first, and it erases
the site's first metadata disk about 4 s after the restart, when the agent has its epoch and opens the cache. Erasing the disk at
each operation of a start in turn then panicked at once. Without CI's log, this is the likely cause of that failure, not a proven one.

**Cause.** Pebble creates a write-ahead log even with `DisableWAL`, and calls `Fatalf` if its directory is gone. `manifestFS` kept
only the errors of the manifest and its markers from Pebble. The sweep with a full disk had missed it, since only `ENOENT` is fatal.

**Fix.** An error of that log fails the database, which is replaced on the next disk. The campaign now prints the panic or the end
of the log with each crash. The core's databases are on `mirrorfs`, which absorbs the loss of one disk.

**Cost.** None.

**Test.** `TestDiskErasedAtAnyOperationFailsOnlyTheDatabase`, which panicked before the fix. On real processes, 74 starts of a site
with a metadata disk erased at a random moment then ended no node.
