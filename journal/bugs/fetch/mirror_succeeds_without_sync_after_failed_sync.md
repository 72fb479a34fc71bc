# A mirror exits 0 without a sync after its final sync has failed

**Found by** an independent test (a model): `mirror_succeeds_without_sync_after_failed_sync`. `syncfs` returned EIO, and the next run called no sync.

**Cause.** The next run skips the entries that have records, and only the memory of the first knew that they needed a final `syncfs`. A kill had the same effect.

**Fix.** The file `needs-sync` in the state directory exists from that need until a final sync succeeds.
Only delaying the record of completion would not do, since a run that lists also skips recorded entries.

**Test.** `TestMirrorRepeatsAFinalSyncThatDidNotSucceed`.
