# An agent serves the S3 keys of a restored federation

**Found by** an independent test, with the script `s3_keys_issued_after_restore_are_served.py`.

**Symptom.** A reader of a collection got valid keys with the prefix `FS3`.

**Cause.** The patterns knew only `FS1` and `FS2`.

**Fix.** A marker for `FS3`. The stat cache has a new inspection level, so each indexed file is inspected again.

**Cost.** The first scan after an upgrade reads the first block of every file, and unpacks archives. It hashes nothing.

**Test.** `TestAgentRecognizesEveryVersionOfKeys`, `TestRecordOfVersion4IsInspectedAgain`.
