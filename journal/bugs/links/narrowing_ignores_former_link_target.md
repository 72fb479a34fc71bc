# A narrowing leaves the former targets of a link outside the region

**Found by** a review of the code (a model), and then reproduced.

**How it showed.** `patients/scan` led to `objects/first` in one snapshot and to `objects/second` in the next. `protect
survey:patients --region north` exited 0 with fragments of the first object outside north.

**Cause.** A narrowing resolved links only in the file system. So it also missed the saved target of a link that now
dangles, and the earlier directory of a traversed link.

**Fix.** The agent reads the saved versions of links from their fragments, and follows every combination of versions
along a chain. Each target that has a copy gets a rule, which is confirmed with the others. The narrowing of a project
with links does the same.

**Cost.** A narrowing of a path with links lists its whole collection once or twice, and keeps its saved links in
memory. A combination of versions that no snapshot had can restrict a file needlessly. A former target in an unrelated
region now gives exit code 6, until that version of the link has been pruned and has expired. With 10,000 links of two
versions each, a narrowing took 40 s instead of 13 s (one run each, on a loaded machine).

**Later.** A version whose copy is lost now has [its target in the index](../../decisions/links-in-saving.md), and a former link to its own
ancestor narrows that ancestor, as a present one does. An expired version is no longer saved, so it binds nothing.

**Tests.** `TestRegions//a_narrowing_moves_the_former_targets_of_links`, `a_narrowing_resolves_over_all_saved_versions`,
`a_narrowing_follows_a_former_link_to_its_ancestor`,
`test/reproductions/placement/narrowing_ignores_former_link_target.py`.
