# Jobs that wait for one region block every protect of their owner

**Found by** a tester (a model), in the fix that lets jobs keep their uploads during an outage.

**Symptom.** While 14 jobs waited for two paused stores, a protect of 8 MB in another region did not end, despite `--timeout 20s`.

**Cause.** A stripe kept and renewed its slot of the site's link until most of its groups were acknowledged, also while it waited for a target.

**Fix.** A stripe releases its slot when a reassignment has taken 3 s. With the original script, that protect then took 0.3 s.

**Cost.** When the outage ends, those stripes send their remaining groups without a new admission, at their last paced rate.

**Test.** `TestUploadThatWaitsForAStoreReleasesItsSlot`.
