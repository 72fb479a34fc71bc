# `protect PROJECT:` always exits 3 once a collection that the project has used is transferred

**Found by** an independent test of sharing (a model).

**Trigger.** plain use. A project draws on two collections of one agent. Transfer one, and run `protect PROJECT:` as
the old owner. Removing that collection from the project does not help.

**Expected.** exit 0, because every pinned version is saved.

**Got.** exit 3, "agent does not publish collection 105 for its owner", naming no file. The other collection's files
are still saved.

**Runs.** 3 of 3; 2 of 2 controls passed.

**Probable cause.** internal/server/agent/protect.go:105 (`findProtectTargets`) selects each collection that the
agent serves, without comparing owners. internal/server/core/durabilityservice/writer.go:47 refuses it. Inferred
from the code and the message.

**Same mistake elsewhere.** internal/server/agent/monitor.go:60 (transfer_breaks_other_collections).

**Status: open.** No fix has been tried yet. Suggested: skip a listed collection whose owner is not the agent's; the
client already checks those as foreign.

**Test.** `test/reproductions/wrong/protect_project_fails_after_transfer.py`, an expected failure.
