# An absolute link within the collection fails a manager's `protect PROJECT:PATH`

**Found by** an independent test of recent fixes (a model).

**How it showed.** PATH has a link to `ROOT/raw/table`, which is saved. A manager's protect exits 3 for an unrelated, unsaved `table`.
If the target is named like the collection, every unsaved file fails.

**Cause.** As for an [external link](external_link_fails_foreign_path_protect.md), the client does not know where the root is, so each
suffix of the text that is an item counts as a target.

**Fix.** [The owner's agent resolves such a link](foreign_link_to_root_is_not_checked.md).

**Tests.** `TestSnapshots/foreign-root`, `test/reproductions/wrong/internal_absolute_link_fails_foreign_path_protect.py`.
