# A project's link dangles if its text passes through a directory that is not pinned

**Found by.** The search for siblings of
[link_through_unsaved_directory_dangles](link_through_unsaved_directory_dangles.md).

**How it showed.** `project add --links content` pins the link `../x/../y/target` and its target, but not `x`, so the
fetched link dangles. No content is missing. Adding any file of `x` to the project avoids it.

**Cause.** The agent does not send a link's traversed directories to the core that changes the project.

**Fix.** The agent sends them, and `--links content` pins each as a parent directory, which shares none of its entries.
A directory that was removed from the project stays out.

**Tests.** `TestSnapshots/traversed`, `test/reproductions/other/project_link_through_unpinned_directory_dangles.py`.
