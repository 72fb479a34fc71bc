# A restart ends the serving of a transferred collection whose old owner is disabled

**Found by** an independent test of sharing (a model).

**Trigger.** ordinary fault. A researcher leaves: `transfer`, then `user disable`. Later the agent restarts.

**Expected.** the new owner reads the files, as before the restart.

**Got.** every read exits 3 (retried for 20 s): "begin a publishing epoch: user researcher@site01 is disabled".
Files without a copy are unreadable, and the new owner cannot protect them (K30).

**Runs.** 3 of 3; 2 of 2 controls passed.

**Probable cause.** internal/server/agent/serve.go:50 needs `getOwner`, and the agent learns its collections only
from `BeginEpoch`, which internal/server/core/catalog/publishing.go:22 refuses for a disabled owner. Confirmed by
the agent's log.

**Same mistake elsewhere.** project readers of a disabled user's untransferred collection are likewise served until
the restart and denied after it (seen once). An administrators' transfer for a disabled owner reaches the same state
(not run).

**Status: open.** No fix has been tried yet. Suggested: let an agent list the collections that it serves without a
publishing epoch.

**Test.** `test/reproductions/other/transferred_collection_unserved_after_restart.py`, an expected failure.
