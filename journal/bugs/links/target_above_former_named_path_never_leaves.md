# A link's target stays shared if a path beneath it was once added by name

**Found by** an independent test of the clients (a model).

**How it showed.** `table.parquet/schema` was added by name. The directory became one file, which a link then pinned with
`--links content`. After the link's removal a member still read the file, also from a tag.

**Cause.** A target that leaves keeps its named paths with their ancestors. The record of links has no types, so it took the file for
a parent directory.

**Fix.** A change that pins a file or link above a named path records that, and such a named path keeps nothing. Pinning an item
beneath it, or a directory, undoes the record.

**Not chosen.** Forgetting the named path for good would drop a named directory that returns.

**Tests.** `TestSnapshots/unlinked-above`, `test/reproductions/access/target_above_former_named_path_never_leaves.py`.
