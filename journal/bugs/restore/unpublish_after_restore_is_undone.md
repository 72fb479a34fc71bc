# A returning agent undoes an `unpublish` that followed a restore

**Found by** an independent test of restores (a model).

**How it showed.** A collection was published after the backup. After the restore, and before its agent was back,
`unpublish` exited 0. The agent then published it again.

**Cause.** The restore leaves such a collection unpublished, for the agent to repeat the publication. `unpublish` of an
unpublished collection changed nothing, so the agent saw its own incarnation.

**Fix.** Under version 3, every `unpublish` raises the incarnation.

**Cost.** A repeated `unpublish` adds a record to the history, and changes the directory.

**Tests.** `TestUnpublishOfAnUnpublishedCollectionSupersedesTheAgentsRecord`, and
`test/reproductions/access/unpublish_after_restore_is_undone.py`.
