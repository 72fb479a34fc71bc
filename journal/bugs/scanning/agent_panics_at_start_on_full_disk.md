# An agent panics when it starts on a full disk (open)

**Found by** a tester (a model), on 359f116d.

**Symptom.** The disk of the state directories fills during a compaction of the stat cache. At its next start the agent discards the cache, and panics with a division by zero or a write to a nil map.

**Cause, inferred.** `pebble.Open` fails after it has registered with its compaction scheduler, which then starts the pending compaction on a closed file cache. `statcache.openDatabase` continues in the same process.

**Fix.** None has been attempted.

**Test.** `test/knownissues/hang/agent_panics_at_start_on_full_disk.py`, which is expected to fail.
