# A redirected chain keeps its former target

**Found by** an independent test of the clients (a model).

**How it showed.** A plain `project update` pinned a new text of a link within a chain, and members still read the former
target.

**Cause.** Without `--links content`, a link kept all its earlier targets, in case the project had other texts than the file
system.

**Fix.** A change that drops a link or replaces its text cuts each recorded chain there, so a record always describes the
pinned texts. A first attempt also replaced a record by the chain of the file system wherever the index agreed with the
project. The test showed that the index can be stale, which dropped a target in use. A request that has not pinned the whole
chain now only extends it.

**Tests.** `TestSnapshots/relinked-chain`, and `test/reproductions/access/redirected_chain_keeps_former_target.py`.
