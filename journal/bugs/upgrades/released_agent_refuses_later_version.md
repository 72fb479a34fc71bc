# An agent of cbb6760 refuses every node once version 3 is active

**Found by** `TestRollingUpgrade`, at its first run from cbb6760.

**Got.** After the activation, `project add` exited 4 for every collection whose agent still ran cbb6760: "site05 runs
a release for federation version 2, but version 3 is active". Site05 ran the new release.

**Cause.** `verifyVersion` compared the version that both ends share with the active one, and blamed the caller. At an
older agent, the shared version is the agent's own. Gateways' reads and stores' regenerations pass the same check.

**Fix.** The released binary cannot change, so cores and gateways send such an agent a directory that names version 2.
After its upgrade, the agent asks once for the whole directory and accepts a higher federation version with the same
directory version. This release's check stops at its own version, so the next activation needs no such step.

**Test.** `TestRollingUpgrade/from_version_2`, which fails without the fix, and `TestAgentServesNodesAfterALaterActivation`.
