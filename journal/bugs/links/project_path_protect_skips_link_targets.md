# `protect PROJECT:PATH` saves no target of its links

**Found by** an independent test of the clients (a model).

**How it showed.** A git-annex directory was added with `--links content`, and protected by its path in the project. The
command exited 0 without a message, and had saved only the links.

**Cause.** The agent listed only the items within PATH.

**Fix.** It first follows the pinned versions of the links, whose texts come from its cache, the originals or their
copies. Every later step also covers the items that they lead to. It names a link whose target the project lacks, and
fails one whose text is unknown.

**Cost.** With links in PATH, each listing covers the project's whole collection, whose links stay in memory. Under
federation version 1 no link is followed. Those of another owner needed [another fix](foreign_path_protect_skips_link_targets.md).

**Tests.** `TestSnapshots/alias`, `test/reproductions/loss/project_path_protect_skips_link_targets.py`.
