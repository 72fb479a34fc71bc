# `protect` reported 0 files after a restart of its agent

**Found by.** A reproduction script that held on 6960906.

**Symptom.** The agent was killed while its commits were in flight. The repeated call succeeded with `file_count` 0.

**Cause.** The snapshot's commit follows the last stripe's without a wait, so it took effect before the agent had reported those files.

**Fix.** The agent first sends the counts that this commit implies. The client uses them if the repeated call finds nothing to save.

**Test.** `TestProtectCountsItsFilesWhenItsAgentIsKilled`.
