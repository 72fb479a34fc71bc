# After a mistaken restore is undone as the runbook says, that site's store is unusable for good

**Found by** an independent test of the operator's tools (a model).

**Trigger.** operator's mistake with a documented remedy. A partitioned site runs `core restore` while its store
runs; then its core is reset and rejoins. Restarting the store does not help.

**Expected.** the store serves and repairs again.

**Got.** it serves no read (`store_unreadable`: "check its firewall"), rebuilds no missing fragment, and `fsck`
exits 4, so every stripe there has lost a site. No `history_overlap`; `correction_failed` advises repeating `core
restore` on the healthy federation. If three stores followed the restore, copies would be unreadable (not run).

**Runs.** 2 of 2 (with and without the restart); 1 of 1 controls passed.

**Probable cause.** before a restart, store.minLogIndex stays at the abandoned history's index ("has applied index
68, not yet 1305853877077"). After it, internal/server/store/history.go, checkHistory refuses first index 0, and
updateWarning hides that.

**Same mistake elsewhere.** keyholder.watchKeyState ignores states with a lower version; profiles and agents that
cached the restored directory or log positions (read).

**Status: open.** No fix has been tried yet. Suggested: whatever makes a node's Trust return to the original history
(undone_restore_disables_revocations) must also reset minLogIndex and the history record, and have the disks
reconciled; fragments with generations of the abandoned history need care.

**Test.** `test/reproductions/hang/undone_restore_disables_store.py`, an expected failure.
