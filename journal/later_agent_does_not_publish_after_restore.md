# A running agent that was enrolled or first started after the backup does not publish again

**Found by** an independent test of backup, restore and upgrade (a model).

**Trigger.** rare fault. `core backup`; `agent enroll`; start the agent; `publish`; restore the backup by the
runbook while the agent keeps running.

**Expected.** "Running agents publish the lost changes again by themselves".

**Got.** the collection is absent after 40 s. The agent logs `agent "second@site01" is not enrolled`, and `publish`
exits 3. Neither the runbook nor the restore's output says to repeat `agent enroll`.

**Runs.** 4 of 4; 2 of 2 controls (enrolled and started before the backup) passed.

**Probable cause.** the backup lacks the enrolment (internal/state/access/membership/user.go:60), and
internal/server/agent/restore.go:42 gives up. Confirmed by the log.

**Same mistake elsewhere.** an agent enrolled before the backup but first started after it also publishes nothing,
and logs no error (3 of 3). Inferred: internal/state/index/changes.go:108 advances only existing publishers' epochs,
so `isRestored` (internal/server/agent/agent.go:173) stays false.

**Status: open.** No fix has been tried yet. Suggested: detect a restore by the directory's version. Register the
agent again from its certificate, or list `agent enroll` among the steps to repeat.

**Test.** `test/reproductions/other/later_agent_does_not_publish_after_restore.py`, an expected failure.
