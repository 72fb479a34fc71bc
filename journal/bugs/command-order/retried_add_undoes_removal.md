# The automatic retry of a committed `project add` undoes a later `project remove`

**Found by** an independent test of sharing (a model).

**Trigger.** ordinary fault. In a project without an earlier removal, `project add` commits, and the client's
connection drops before the replies arrive. A manager removes the file (exit 0). The connection returns within
`--timeout`.

**Expected.** the addition applies once; the file stays revoked.

**Got.** the reader fetches the file again. One command gives the audit history add, remove, add.

**Runs.** 3 of 3; 2 of 2 controls passed.

**Cause.** `guardCall` sent version 0 while it read the project's version. The lost connection delayed that read
until after the removal, and the client then sent the addition again with the new version and a new request ID.

**Fix.** `grant`, `project add` and `project update` read the version before their first request, and never change
it or the request ID. The retry gets the first result.

**Cost.** One more round trip to a majority for each of those commands.

**Test.** `TestAdditionKeepsItsReadVersionAndRequestID`, and
`test/reproductions/access/retried_add_undoes_removal.py`.
