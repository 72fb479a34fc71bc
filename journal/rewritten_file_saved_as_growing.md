# `protect` saves a truncated copy of a file that is rewritten to a greater length

**Found by** an independent test of the agent (a model).

**Trigger.** plain use. A program rewrites `state.json` (truncate, one write) with longer content, after the scan's
stat and before its read. That window lasts as long as earlier files take to hash.

**Expected.** either version, or a failure with the file recorded as missing.

**Got.** exit 0, with a warning that the file "is growing". The snapshot is complete, so prune rules count it. It
restores the new content cut to the old length: invalid JSON, and neither version.

**Runs.** 3 of 3; 2 of 2 controls (shorter rewrite) passed.

**Probable cause.** internal/server/agent/scan/stable.go:58 takes any greater size for an append. Both hashes (line
87) follow the rewrite, so they agree. Inferred from code.

**Same mistake elsewhere.** `publish` and `project add` use the same scan. A database that updates pages and grows
would be cut likewise (not run).

**Status: open.** No fix has been tried yet. Suggested: stat the open descriptor before the first read. If it
differs from the scan's stat, adopt the new size and times, and wait a tick. Accept only growth that happens during
hashing.

**Test.** `test/reproductions/loss/rewritten_file_saved_as_growing.py`, an expected failure.
