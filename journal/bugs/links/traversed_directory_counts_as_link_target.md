# A directory that was pinned without its entries counts as a link's target

**Found by** an independent test of the link fixes (a model).

**How it showed.** `project add --snapshot` accepted a link to it, which led to an empty directory in a fetch.

**Cause.** A regression of [pinning traversed directories](project_link_through_unpinned_directory_dangles.md). Any item
within the target made it complete.

**Fix.** If the project has only parent directories there, the target is compared with the snapshot.

**Tests.** `TestSnapshots/parent-only`, `test/reproductions/wrong/traversed_directory_counts_as_link_target.py`.
