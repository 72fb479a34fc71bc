# After two core restarts, `protect` exits 0 with a snapshot that lacks a file

**Found by** an independent test of suspected losses (a model).

**Trigger.** rare fault. Copy a saved file into a directory with a narrower region, and protect. The owner's core
dies while that entry is staged, and again while it is recorded as missing.

**Expected.** a complete snapshot, or a failure.

**Got.** exit 0, "Saved 1 new file ... snapshot 3", no warning. The snapshot has `missing_count` 1, and its restore
exits 5.

**Runs.** 3 of 3; 1 of 1 control passed. The first kill alone also omits the file, with exit 4 (1 of 1).

**Probable cause.** internal/server/agent/protect_snapshot.go:206 assumes that every unsaved path up to the last one
was listed, but `proposePage` lists files with unusable blobs later.
internal/server/core/durabilityservice/snapshot.go:155-160 names missing paths only after committing them, so a
retry names none, and internal/server/agent/protect_report.go:135 trusts that. Inferred.

**Same mistake elsewhere.** renamed files whose blob is lost, and released copies outside the region, take the same
path (inferred).

**Status: open.** No fix has been tried yet. Suggested: after a retry, drop only paths that were really queued. Keep
the stage's own missing count in the snapshot, and fail if it exceeds the reported failures.

**Test.** `test/reproductions/loss/protect_exits_zero_with_missing_file.py`, an expected failure.
