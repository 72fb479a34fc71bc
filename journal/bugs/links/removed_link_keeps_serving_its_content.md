# Removing a link from a project leaves its target shared

**Found by** an independent test of the clients (a model).

**How it showed.** A git-annex directory was added with `--links content`. `project remove` of one link exited 0, and
members still fetched its content at the target's own path.

**Cause.** A target is pinned like a file that the owner has named, and a removal covers only paths.

**Fix.** Under version 3, a stage records the paths that it pins for links, the links that need them, and what was named
within them. Readers extend a removal by the targets that no named link reaches any more. A directory target keeps its named
and still linked parts. An addition or update that drops or redirects a link stages tombstones likewise. A target gets no
rule `REMOVED`, so adding the link again works. The first version extended the removal in `Apply`, which [broke
backups](link_withdrawal_breaks_backups.md).

**Cost.** Each addition and update replays the project's link history, as does the first read of each version after a
removal. An addition that changes the record is compared again after any concurrent change of its collection.

**Not covered** (from reading the code). Targets that were pinned before version 3 count as named, since nothing recorded
their links. So do all of a collection's after a request whose compressed record exceeds 16 MiB, which warns.

**Tests.** `TestSnapshots/unlinked`, `unlinked-tree`, `unlinked-tag` and `relinked`;
`test/reproductions/access/removed_link_keeps_serving_its_content.py`.
