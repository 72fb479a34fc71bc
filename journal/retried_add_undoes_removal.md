# The automatic retry of a committed `project add` undoes a later `project remove`

**Found by** an independent test of sharing (a model).

**Trigger.** ordinary fault. In a project without an earlier removal, `project add` commits, and the client's
connection drops before the replies arrive. A manager removes the file (exit 0). The connection returns within
`--timeout`.

**Expected.** the addition applies once; the file stays revoked.

**Got.** the reader fetches the file again. One command gives the audit history add, remove, add.

**Runs.** 3 of 3; 2 of 2 controls passed.

**Probable cause.** the retry meets the fence at internal/server/core/catalog/itemchange.go:85 before request
deduplication, and gets Conflict. client/project.go:97-113 (`guardCall`) then resends with a new request ID and the
version from its parallel read, which was also retried after the removal. Inferred from the code.

**Same mistake elsewhere.** `grant` and `project update` use `guardCall` (not run).

**Status: open.** No fix has been tried yet. Suggested: finish the version read before the first mutation, or use it
only if it finished before any retry. Deduplicate before checking the fence.

**Test.** `test/reproductions/access/retried_add_undoes_removal.py`, an expected failure.
