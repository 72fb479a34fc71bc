# An agent that goes back to cbb6760 under version 3 refuses every core

**Found by** an independent test of the operator's tools (a model).

**Trigger.** plain use, at b819ca4. An agent runs this release once under version 3, and then cbb6760 again.

**Expected.** it works, as an agent of 35c7da3 does.

**Got.** `project add` exits 4: "site site01 runs a release for federation version 2", which is false.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Cause.** the agent's cached directory names version 3, and cbb6760 ignores an adapted one with the same
directory version. It lasts until the directory next changes.

**Same mistake elsewhere.** `agent enroll` of this release for an older agent binary (not run).

**Fix.** An agent caches its directory as an agent of cbb6760 must see it, and asks a core for the real one at each
start. See released_agent_refuses_later_version.md.

**Test.** `TestAgentGoesBackToThePreviousReleaseAfterTheActivation`, which fails without the fix, and
`test/reproductions/other/agent_downgrade_refuses_cores.py`.
