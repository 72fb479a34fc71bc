# After a restore, `protect --region` exits 0 with the files' fragments outside the region

**Found by** an independent test of the runbooks (a model).

**Trigger.** ordinary fault, then a restore. A collection is published and saved in region valley after the backup.
The agent restarts. The owner publishes and protects it again with `--region north`.

**Expected.** exit 4 until the preserved fragments are released (docs/regions.md), as with an agent that kept
running.

**Got.** both commands exit 0, with 15 to 18 fragments of those files outside north. In one run, restoring a later
backup made such fragments usable again.

**Runs.** 4 of 4; 2 controls passed.

**Probable cause.** internal/server/agent/region.go:62 skips the narrowing for an unknown collection.
internal/state/durability/narrowing.go:78 then skips `addPreservingSites`, because the collection's region is
already inside the required one. Confirmed by reading.

**Same mistake elsewhere.** a collection that was widened after the backup; not run.

**Status: open.** No fix has been tried yet. Suggested: apply that check to every explicit `--region` while a
restore is unreleased, or document the limit.

**Test.** `test/reproductions/placement/region_confirmed_despite_preserved_fragments.py`, an expected failure.
