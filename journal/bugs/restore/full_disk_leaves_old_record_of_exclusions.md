# A full disk leaves an old record of an agent's exclusions

**Found by** a tester (a model), as a lead without a script.

**Symptom.** An agent whose disks are full only logs that it cannot record a new exclusion. A later restore of an earlier backup would not repeat that exclusion.

**Cause.** The write was not repeated before the next epoch or registration, and a restore read only the file.

**Fix.** The agent keeps the refused record in memory, uses it after a restore, and repeats the write every 2 s.

**Not fixed.** The record is lost if the agent stops before its disks take a write, and the restore precedes its next epoch.

**Test.** `TestRegistrationThatTheDisksRefusedIsRecordedLater`.
