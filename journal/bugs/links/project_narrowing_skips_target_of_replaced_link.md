# A project's narrowing skips the target of a link that has become a file

**Found by** an independent test of the link fixes (a model).

**How it showed.** It exited 0 and moved the old link, but not its content. Likewise, a protect of a project's path
saved a target outside the region of a pinned link that had changed since.

**Cause.** The first looked for former targets only if a pinned item was a link. The second followed only the present
versions of the links outside its path.

**Fix.** The first also looks for saved links, and the second also follows the project's pinned links.

**Cost.** A narrowing of a project without links lists the copies beneath the common ancestor of its files. In a
collection with rules, a protect of a project's path with unsaved files lists the project's whole collection.

**Tests.** `TestRegions//a_project's_narrowing_moves_the_target_of_a_replaced_link`,
`TestRegions//a_pinned_link_binds_a_target_that_is_saved_without_it`,
`test/reproductions/placement/project_narrowing_skips_target_of_replaced_link.py`.
