# An `agent enroll` that timed out cannot be run again

**Found by** an independent test of the list of promises (a model).

**How it showed.** After an `agent enroll` had timed out, the same command said that the name was in use.

**Cause.** Each run generated a key, and the core recognizes a repetition by the key.

**Fix.** `agent enroll` and `site add-node` save the key before the call, as `login` does.

**Test.** `TestFailedSetupCommandsCanBeRepeated`.
