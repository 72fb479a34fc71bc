# An agent panics when it starts on a full disk

**Found by** a tester (a model), on 359f116d.

**Symptom.** The disk of the state directories fills during a compaction of the stat cache. At its next start the agent discards the cache, and panics with a division by zero or a write to a nil map.

**Cause.** `pebble.Open` fails after it has registered with its compaction scheduler, which then starts the pending compaction on a closed file cache. `statcache.openDatabase` continues in the same process.

**Fix.** The stat cache uses the scheduler of the Raft store, now in `pebbledb`, which grants no compaction before the open has succeeded, and has no goroutine.
Pebble also repeats a failed flush at once, which a tester saw as 21,000 file numbers in 7 s. A failed database now waits 20 ms before each new table.

**Cost.** None known.

**Tests.** `TestFailedOpenLeavesNoGoroutine`, `TestFailedFlushIsRepeatedAfterADelay`.
