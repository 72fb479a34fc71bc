# A link that leaves the collection fails a manager's `protect PROJECT:PATH`

**Found by** an independent test of recent fixes (a model).

**How it showed.** PATH has a link to `/scratch/lab/raw`, and the project has an unrelated, unsaved `raw/`. A manager's protect exits 3
and names its files.

**Cause.** Since the fix of `foreign_path_protect_skips_link_targets`, any suffix of an external text that is an item counts as the target.

**Fix.** [The owner's agent resolves such a link](foreign_link_to_root_is_not_checked.md).

**Tests.** `TestSnapshots/foreign-root`, `test/reproductions/wrong/external_link_fails_foreign_path_protect.py`.
