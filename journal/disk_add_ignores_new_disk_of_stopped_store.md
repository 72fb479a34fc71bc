# `disk add` exits 0 without adding a disk that was exchanged while its store was stopped

**Found by** an independent test of stores and repair (a model).

**Trigger.** plain use. Stop a store, exchange one disk for an empty one at the same path, run `disk add PATH
--config FILE`, start the store.

**Expected.** the new disk is labelled and used, or the command fails.

**Got.** exit code 0 with the old disk's ID. After the start, the only disk at that path is `failed`.

**Runs.** 2 of 2; 1 of 1 control passed.

**Probable cause.** internal/cli/operator/disk.go:191 returns any disk that the core lists at that path and not as
failed, without reading the label. A stopped store reports no failure. Inferred from the code and the printed ID.

**Same mistake elsewhere.** `disk replace` calls the same function, so it would claim that the path "still is" the
old disk (inferred). In one load run, `disk add` of three disks that were moved back to their former store exited 0,
and they stayed `disk_refused`.

**Status: open.** No fix has been tried yet. Suggested: return early only if the label at PATH has that ID.

**Test.** `test/reproductions/wrong/disk_add_ignores_new_disk_of_stopped_store.py`, an expected failure.
