# A target directory that held only chain links got none of their content

**Found by** an independent test of the clients (a model).

**How it showed.** `table -> views/current/table` and then `all -> views` were added with `--links content`. The project
lacked the rest of the directory that `views/current` led to, and all of it once `table` was removed.

**Cause.** As in `repeated_add_skips_links_of_target_directory`. Also, `views` was complete and so got no rule of its own,
which left `views/current` a chain link, whose target is never added.

**Fix.** A link within a directory that another link needs is no chain link, whatever its rule. It becomes one again when
that link leaves.

**Test.** `TestSnapshots/chain-directory`, `TestLinkInATargetDirectoryIsNoChainLink`.
