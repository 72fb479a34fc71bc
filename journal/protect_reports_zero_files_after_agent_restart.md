# `protect` reports 0 files after saving three

**Found by** an independent test of the documented limits (a model).

**Trigger.** ordinary fault. With 300 ms round trips, the agent is killed while its commit is in flight, and
restarted.

**Expected.** `file_count` 3.

**Got.** exit code 0 with `file_count`, `total_bytes` and `stripe_count` 0. All three files are durable, so only the
report is wrong.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Probable cause.** client/protect.go:193-206 adds up only the counts that it has received; the retry finds nothing
new. The targeted kill confirms the supposed cause.

**Same mistake elsewhere.** client/publish.go:85 (not run). A duplicate that is linked to a blob also gave "Saved 0
new files".

**Status: open.** No fix has been tried yet. Suggested: possible. Send the log position at the command's start with
each attempt, and count the target's copies that were committed after it.

**Test.** `test/reproductions/wrong/protect_reports_zero_files_after_agent_restart.py`, an expected failure.
