# Simultaneous fetches stay on a slow origin

**Found by** an independent test (a model), with the script `simultaneous_fetches_stay_on_slow_origin.py`. It was a regression of the [admission](../../decisions/download-admission.md).

**Symptom.** 30 fetches of a saved file of 16 MiB, from an origin with 50 Mbit/s, took 39 s on an idle link of 1 Gbit/s. 359f116d took 3.7 s.

**Cause.** An idle link may be slower than declared, so while downloads waited, only one of them compared its origin with the declared rate. Its fragments raised the measured rate too little to change the others' decision.

**Fix.** The origin is taken for the cause of an idle link in two cases. It is that of at least four admitted downloads, and of over a third of all. Or its declared link, divided by its downloads, is below half of a download's part of the reader's.
The 30 fetches take 5.7 s, and 8.6 s if the origin does not declare its slow link. With 8 MiB and 80 Mbit/s they take 2.6 s.

**Cost.** Behind a link that is slower than declared, many fetches from one origin add fragments without a gain, as in 359f116d. That case was not measured. `DownloadStatus` has one more field.

**Test.** `TestBacklogAddsFragmentsToAnOriginWithASlowDeclaredLink`, `TestDominantOriginExplainsAnIdleLink`.
