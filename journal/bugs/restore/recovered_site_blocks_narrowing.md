# A site that a restore has added blocks every narrowing

**Found by** an independent test of the fixes of restores (a model).

**How it showed.** A site that had joined after the backup was gone for good. `protect --region` exited 4 for its deletions,
and `site expel` did not know it.

**Cause.** The restore adds such a site only to `durability`, for the groups of recovered stripes.

**Fix.** Until it is admitted again, it counts as expelled: it may keep its fragments, like every site that the backup lacks.
Letting `site expel` take its name would need a record in the directory for a site without an authority.

**Tests.** `TestNarrowingWaitsForARecoveredSiteOnlyOnceItIsAdmitted`, and
`test/reproductions/hang/recovered_site_blocks_narrowing.py`.
