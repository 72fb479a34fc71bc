# After a mistaken restore is undone as the runbook says, that site's store is unusable for good

**Found by** an independent test of the operator's tools (a model).

**Trigger.** operator's mistake with a documented remedy. A partitioned site runs `core restore` while its store
runs; then its core is reset and rejoins. Restarting the store does not help.

**Expected.** the store serves and repairs again.

**Got.** it serves no read (`store_unreadable`: "check its firewall"), rebuilds no missing fragment, and `fsck`
exits 4, so every stripe there has lost a site. No `history_overlap`; `correction_failed` advises repeating `core
restore` on the healthy federation. If three stores followed the restore, copies would be unreadable (not run).

**Cause.** The store's minimum log index and its history record stayed in the mistaken history.

**Fix.** The store restarts and drops that record when its core reports the restore as undone. The first attempt
failed, because the core refused the call for lack of an instance epoch. The check covers the store's log positions as
well as its directory.

**Cost.** Fragments that the mistaken history wrote are kept, and no command releases them.

**Tests.** `TestSiteReturnsFromAMistakenRestore`, `test/reproductions/hang/undone_restore_disables_store.py`.
