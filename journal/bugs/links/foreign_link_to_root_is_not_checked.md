# `protect PROJECT:PATH` does not check another owner's absolute link to the root

**Found by** an independent test of recent fixes (a model).

**How it showed.** PATH has an absolute link to the collection's root, whose directory has another name than the collection. A
manager's protect exits 0, although a file outside PATH has no copy.

**Cause.** The root is hidden from other users, so such a link looks like one that leaves the collection.

**Fix.** The client no longer guesses. For a chain that is absolute or leads above the root, it calls `Catalog.ResolveLinkChain`. The core
checks that the texts are pinned, so that nobody can test guesses of the root, and the owner's agent resolves them as for the owner's protect.

**Not chosen.** The project's recorded chains omit named targets, and the links of earlier versions. The core's record of the root misses a
publish root that is reached through a link.

**Cost.** If PATH has such a link and the collection has an unsaved item outside PATH, the command fails unless the owner's agent is
reachable, and it and the core have this release.

**Tests.** `TestSnapshots/foreign-root`, `test/reproductions/loss/foreign_link_to_root_is_not_checked.py`.
