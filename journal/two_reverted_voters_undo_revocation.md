# Two reverted voters undo an acknowledged revocation

**Found by** an independent test of the documented limits (a model).

**Trigger.** rare fault. Three of seven cores are down, and `revoke` exits 0. The other four sites stop. Two start
from earlier images, together with the first three.

**Expected.** exit code 3 or 4.

**Got.** the revoked member's `cat` exits 0 with the content. With one reverted voter it exits 3.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Probable cause.** internal/consensus/protocol/recovery.go:195-203 waits only 2 s for silent voters, and then
counts answers of voters that are themselves recovering. Inferred.

**Same mistake elsewhere.** manifests use the same protocol (not run).

**Status: open.** No fix has been tried yet. Suggested: possible only at a cost in availability. Count only answers
of voters that have not restarted or have recovered; otherwise wait for all voters, or `core recover`. After a
general power failure with one dead voter, an administrator must then act. If every holder of an entry is reverted,
nothing can detect it.

**Test.** `test/reproductions/access/two_reverted_voters_undo_revocation.py`, an expected failure.
