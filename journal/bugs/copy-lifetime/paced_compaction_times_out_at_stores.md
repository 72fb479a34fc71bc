# Stores end the uploads of a compaction that waits for a repair budget

**Found by** a review of the code (a model), which suspected the agent's 40 s timeout. That one ignores such waits.

**How it showed.** Four compactions of 32 MiB shared a partner's budget of 1 Mbit/s. All uploads of two failed after
5 minutes, and six of their eight repetitions 5 minutes later. Neither had ended after 17 minutes.

**Cause.** A store ends a request that sends nothing for 5 minutes. A batch can wait longer behind
[other compactions](compaction_exceeds_partner_budget.md), and each repetition draws on the budget again.

**Fix.** The upload of a compaction has no such timeout. If its agent dies, the session expires after a minute, and the
deletion of the reserved group cancels the upload.

**Tests.** `TestOnlyTheUploadOfACompactionHasNoStallTimeout`, and
`test/reproductions/hang/paced_compaction_times_out_at_stores.py`, which takes 8 minutes.
