# A replica with a stale shard reports a published file as absent

**Found by** an independent test of the core (a model).

**Trigger.** ordinary fault. Cut the one link between the owner's site and the leader of the collection's shard.
Publish a file. After 25 s, run `stat` with the owner's second profile.

**Expected.** the file, or exit code 4: "after 15 s an absent path is unavailable".

**Got.** exit code 3, "does not exist". `stat` of another file reports `staleness_ms` 25618.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Probable cause.** internal/server/core/catalog/consistency.go:273 (`checkStaleness`, called at page.go:269) checks
only `access`, although the absence rests on the shard. Inferred from the code.

**Same mistake elsewhere.** absences that rest on `durability`, such as "is not in snapshot" (not run).

**Status: open.** No fix has been tried yet. Suggested: check the staleness of every group that the read used.

**Test.** `test/reproductions/wrong/stale_shard_reports_absent_path.py`, an expected failure.
