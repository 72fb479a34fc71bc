# Changes of a failed background round waited for the next scheduled scan

**Found by.** A reading of the code (a model). A manual test saw it too.

**How it showed.** Files that were edited while their owner was disabled were not indexed after `user enable`.

**Cause.** `runRound` dropped its paths after any error. An agent that started while its owner was disabled also never
asked for another epoch.

**Fix.** The paths return to the queue, and the first epoch is requested every 2 s.

**Cost.** A round that keeps failing is repeated every 2 s.

**Test.** `TestPathsOfAFailedRoundAreIndexedLater`.
