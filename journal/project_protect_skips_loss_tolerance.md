# `protect PROJECT:` reports a deduplicated file as saved while durable writes are refused

**Found by** an independent test of recorded histories (a model).

**Trigger.** ordinary fault. One of five cores is down, so `status` has `durable_writes_ready` false. A file with
the content of a saved file (a copy or a rename) is added to a project; `protect study:`.

**Expected.** exit code 4, as for new content.

**Got.** exit code 0, "Saved 1 new file", while `status` says "the metadata would not survive two more site losses".
After two more site losses, `cat` exits 4. The stripe had full margin (`by_margin` [0, 0, 1]), so this is not K5.

**Runs.** 2 of 2; 1 of 1 control passed.

**Probable cause.** internal/server/core/durabilityservice/blobs.go:99 (`LinkCopies`) calls only `checkMismatches`,
not `checkLossTolerance` as writer.go:230 and snapshot.go:109 do. Inferred from the code, which predicted the
result.

**Same mistake elsewhere.** internal/server/core/durabilityservice/retention.go:132 (`ExtendRetention`) commits a
project's pins and `--retain-until` with neither that check nor `WaitMajorityAgreement` (not run).

**Status: open.** No fix has been tried yet. Suggested: call `waitUntilReady(checkLossTolerance)` in both.

**Test.** `test/reproductions/loss/project_protect_skips_loss_tolerance.py`, an expected failure.
