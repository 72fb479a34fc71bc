# A killed mirror did not own the directories that it had created

**Found by.** The fault campaign with `-extended-load`, seed 43202, which kills some runs of `fetch --mirror`.

**Symptom.** After the source had renamed a directory, every refresh exited 0 and kept the old one, empty.

**Cause.** A directory was recorded after its creation, in a buffer. The next run found it without a record, and took it for the
reader's. Files already had a synced record before their first write.

**Fix.** A directory gets one too. The listing records those that are absent, so that they share the sync of the files' records.

**Test.** `TestKilledMirrorOwnsTheDirectoriesThatItCreated`.
