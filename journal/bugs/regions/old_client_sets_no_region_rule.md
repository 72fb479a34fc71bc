# With a client and an agent of 35c7da3, `--region` sets no rule

**Found by** an independent test of recent fixes (a model).

**How it showed.** Under version 3, `protect --region north` exited 0, and its stripe was inside north. The file's next version, saved
without the flag, had fragments at two sites outside it. Repeating the flag then exited 6.

**Cause.** That release applies the flag to one run. The [refusal of its agents](old_agent_bypasses_region_rules.md) is in the current client.

**Status: fixed** by [refusing that release](../../decisions/stopped-upgrades.md). From reading that release, no core can tell these two histories apart. In both, a path has a lost copy in north. In one the
owner runs `protect --region north`, and in the other plain `protect`, for which the agent reuses the copy's region (`copyRegion` in its
`protect.go`). Both send the same reservation, without the operand. A refusal would thus stop the second, and refusing those agents
altogether would break P153. Refusing only narrower reservations remains possible at that price.

**Test.** `TestStoppedUpgradeOffersOnlyWhatTheActivationNeeds`.
