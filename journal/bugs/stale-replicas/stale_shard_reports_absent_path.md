# A replica with a stale shard reports a published file as absent

**Found by** an independent test of the core (a model).

**Trigger.** ordinary fault. Cut the one link between the owner's site and the leader of the collection's shard.
Publish a file. After 25 s, run `stat` with the owner's second profile.

**Expected.** the file, or exit code 4: "after 15 s an absent path is unavailable".

**Got.** exit code 3, "does not exist". `stat` of another file reports `staleness_ms` 25618.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Cause.** `checkStaleness` looked only at `access`.

**Fix.** It covers every group that the request has read. A core that reaches a majority also serves no successful
lookup from a group that is over 15 s old.

**Cost.** Such lookups go to another site.

**Test.** `TestStaleShardReportsNoAbsence`, and `test/reproductions/wrong/stale_shard_reports_absent_path.py`.

**Regression test.** `testStaleShardReportsNoAbsence` in `test/regressions`.
