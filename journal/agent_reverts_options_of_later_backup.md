# An agent overwrites the exclusions and the region of a restored backup

**Found by** an independent test of the runbooks (a model).

**Trigger.** rare fault. An early backup is restored, and the agent restarts. A later backup is then restored, as
runbook step 9 permits. It records `publish --exclude secret --region north`. The owner afterwards creates `secret`.

**Expected.** the options of the restored backup hold.

**Got.** `ls` lists `secret`, and the collection's region is `valley`. In one run `protect` saved the file and
`fetch` returned it; its fragments stayed in north, because the region's rule survives.

**Runs.** 4 of 4; 2 controls passed.

**Probable cause.** `repeatRegistrations` (internal/server/agent/restore.go:62) takes any difference to mean that
its memory is newer than the backup. Here its memory came from the earlier backup. Confirmed by reading.

**Same mistake elsewhere.** none found.

**Status: open.** No fix has been tried yet. Suggested: repeat only options that this process registered for its
owner, and never drop an exclusion or widen a region automatically.

**Test.** `test/reproductions/access/agent_reverts_options_of_later_backup.py`, an expected failure.
