# An archived link does not restrict its target

**Found by** an independent test (a model).

**How it showed.** The original of an archived link in a region was deleted, and a link of its chain was redirected. The new
target was saved outside the region.

**Cause.** Regions resolved links in the file system alone.

**Fix.** They use `linktree.CurrentTree`, as the scan of link targets does, and each protect follows the archived links of all
restricted paths.

**Cost.** One request to a core for each protect of a collection with rules. If it has an archive, a protect may index the
deletion of a link outside its path.

**Not changed.** Saved and pinned links keep their own trees.

**Tests.** `TestRegions//an_archived_link_passes_on_its_region`,
`TestRegions//a_present_link_passes_its_region_through_an_archived_one`, `archived_link_does_not_restrict_its_target.py`.
