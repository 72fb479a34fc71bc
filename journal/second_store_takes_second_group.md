# After `core restore`, a site with two stores holds two groups of one stripe

**Found by** an independent test of suspected losses (a model).

**Trigger.** rare fault. After a backup, a repair moves a group to the spare site. `core restore` forgets that, and
the old store returns, so the spare's store keeps its files. The spare site adds a second store, and a third site's
store is declared lost.

**Expected.** the spare site refuses the second group, as it does with one store, or first deletes the kept one.

**Got.** it has six fragment files of the stripe, three of each group, still after 20 s. No data was lost.

**Runs.** 2 of 2; 1 of 1 control (one store) passed.

**Probable cause.** internal/server/store/group_writer.go:96 checks only its own store's disks, and
internal/state/placement/validator.go:96 does not know kept groups. Inferred from the code.

**Same mistake elsewhere.** none seen. In the control, the stripe stayed unrepaired for the 25 s observed.

**Status: open.** No fix has been tried yet. Suggested: record kept groups in the manifest as retired ones, so that
the planner excludes their whole site.

**Test.** `test/reproductions/placement/second_store_takes_second_group.py`, an expected failure.
