# One symbolic link into an unreadable directory prevents the whole snapshot

**Found by** an independent test of durable copies (a model).

**Trigger.** plain use. The collection has a link into a directory that the agent cannot search. Run `protect
survey:`. A link whose text has a 300-byte component does the same (seen once).

**Expected.** the link or its target fails alone; the other files are in an incomplete snapshot.

**Got.** `protect` prints "Saved 2 new files" and fails with `resolve symbolic link "latest": permission denied`. No
snapshot exists, and the readable file has `durable: false`. By the code, such copies are deleted after 7 days.

**Runs.** 3 of 3; 2 of 2 controls (unreadable directory, no link) passed.

**Probable cause.** internal/server/agent/links.go:161 returns every error except absence, which ends `writeStage`
before its commit. Confirmed by the message.

**Same mistake elsewhere.** internal/server/agent/scanning.go:93 and :120 (`project add` and `project update`) use
the same resolver (not run).

**Status: open.** No fix has been tried yet. Suggested: report the error as that link's failure, record the target
as missing, and continue. Treat ENAMETOOLONG as dangling.

**Test.** `test/reproductions/hang/unreadable_link_target_blocks_snapshot.py`, an expected failure.
