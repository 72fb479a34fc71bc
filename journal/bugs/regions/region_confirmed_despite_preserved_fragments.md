# After a restore, `protect --region` exits 0 with the files' fragments outside the region

**Found by** an independent test of the runbooks (a model).

**Trigger.** ordinary fault, then a restore. A collection is published and saved in region valley after the backup.
The agent restarts. The owner publishes and protects it again with `--region north`.

**Expected.** exit 4 until the preserved fragments are released (docs/regions.md), as with an agent that kept
running.

**Got.** both commands exit 0, with 15 to 18 fragments of those files outside north. In one run, restoring a later
backup made such fragments usable again.

**Cause.** The check of preserved fragments trusted the collection's present region.

**Fix.** That region counts only if the collection had a stripe under it in the backup, since it cannot widen from
then on.

**Cost.** After a restore, the first `--region` of a new collection exits with code 4 until the release.

**Tests.** `TestRegionThatMayHaveBeenWiderWaitsForPreservedFragments`,
`test/reproductions/placement/region_confirmed_despite_preserved_fragments.py`.

**Regression test.** `testNarrowingWaitsForPreservedFragments` in `test/regressions`.
