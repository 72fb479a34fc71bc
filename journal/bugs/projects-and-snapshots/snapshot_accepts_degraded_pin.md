# After a failed `protect PROJECT:`, `protect COLLECTION:` saves a snapshot with the degraded copy

**Found by** an independent test of d0e6925 and 22550d0 (a model).

**Trigger.** a file of a snapshot is released, and one of its stores is down. `protect PROJECT:` fails and pins the
copy as degraded. Then `protect COLLECTION:` runs with the unchanged original present.

**Expected.** a new upload, as without the failed command, or a nonzero exit code.

**Got.** exit code 0, "Saved 0 new files ... in 0 stripes ...; snapshot 2". After the original is deleted and two
more stores stop, the file is unreadable.

**Runs.** 2 of 2 on d0e6925; 1 control and 1 run of 5e43e35 passed; 1 run of cbb6760 failed. Variant with the
original always present (2 of 2 on d0e6925, no control): five sites, two stores down. `protect PROJECT:` exits 6,
and then `protect COLLECTION:` exits 0 while its only stripe has margin 0. Cause (by reading): `checkCopy`
(durabilityservice/snapshot_diff.go) sets `needsClaim = !IsKept(...)`. The degraded pin makes the copy kept, and the
tree entry is unchanged, so nothing is staged and `HasRequiredRedundancy` never runs.

**Fix.** From federation version 3 on, a copy that a protect newly keeps is **unverified** until a protect reports it as
saved: a snapshot's commit or a project's verification. That covers every degraded pin, the uploads of an interrupted
project's protect, and a released copy that an aborted stage has claimed. A stage claims an unverified copy even for an
unchanged entry, and uploads it again unless it is fully redundant. Testing `HasDegradedPin` in `checkCopy` was rejected
by reading: no snapshot clears that pin, so each later outage would upload the file again.

**Cost.** A snapshot that claims such a copy gets a new ID, as one that cancels a release does.

**Test.** `TestSavedFilesSurviveTwoLossesBesidesAStoreThatFailedBeforeTheExit`,
`TestDegradedContentIsUploadedForEachNewSave`, and `test/reproductions/loss/snapshot_accepts_degraded_pin.py`.
