# A running agent that was enrolled or first started after the backup does not publish again

**Found by** an independent test of backup, restore and upgrade (a model).

**Trigger.** rare fault. `core backup`; `agent enroll`; start the agent; `publish`; restore the backup by the
runbook while the agent keeps running.

**Expected.** "Running agents publish the lost changes again by themselves".

**Got.** the collection is absent after 40 s. The agent logs `agent "second@site01" is not enrolled`, and `publish`
exits 3. Neither the runbook nor the restore's output says to repeat `agent enroll`.

**Cause.** The backup lacked the enrolment, and the agent detected a restore by its epoch, which only known publishers
advanced.

**Fix.** The restore copies enrolments from a [surviving replica](../../decisions/restore-witnesses.md). That alone left the script
broken, so the agent now compares log indexes. Without a replica, the output says to repeat `agent enroll`.

**Tests.** `TestRestoreTakesUsersAndAgentsFromALaterReplica`,
`TestGatewaysAndAgentsKeepRestrictionsWithoutAnyReplica`,
`test/reproductions/other/later_agent_does_not_publish_after_restore.py`.
