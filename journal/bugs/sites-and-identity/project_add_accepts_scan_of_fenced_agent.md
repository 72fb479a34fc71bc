# `project add` accepts the scan of a fenced agent

**Found by** a comparison of the epoch proof of bf0d9291 with the empty batch that it replaced.

**How it showed.** An administrator selected another copy of an agent. The first copy had not learned of that, and still answered
through its gateway. Until the second had begun a publishing epoch, `project add` took the first copy's unchanged scan as
current, and exited with 0.

**Cause.** The cores check the instance epoch of each call that an agent makes. With the proof, an unchanged scan makes no call.

**Fix.** The proof names the instance epoch, which the core checks in the same linearizable read.

**Test.** `TestProjectAddRefusesTheScanOfAFencedInstance`.
