# After `snapshot prune`, a project's item shows no `delete_after`, and is then deleted

**Found by** an independent test of suspected losses (a model).

**Trigger.** plain use. Protect a file, pin it in a project, edit it, protect again, and run `snapshot prune
--keep-last 1`.

**Expected.** the item has `delete_after`, as after `unprotect`, or `prune` names the project.

**Got.** during the retention period `ls` shows `durable: true` without `delete_after`, and `prune` names no
project. The field appears only when the period ends; `cat` then soon exits 5. In one separate run, `protect
PROJECT:` or a tag during the period kept the copy.

**Runs.** 2 of 2; 1 of 1 control (`unprotect`) passed.

**Probable cause.** internal/state/durability/snapshot_prune.go:64-75 dates only the snapshot, and schedules the
sweep for the period's end. internal/server/core/catalog/join.go:252 reads only the copy's date. Inferred from the
code.

**Same mistake elsewhere.** client/protect.go:156 accepts such a copy of another owner as durable (inferred).

**Status: open.** No fix has been tried yet. Suggested: name the affected projects in `prune` and `--dry-run`, and
list the date of a copy that only pruned snapshots keep.

**Test.** `test/reproductions/loss/prune_hides_deletion_of_project_item.py`, an expected failure.
