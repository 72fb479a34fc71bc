# A link that leaves the collection fails a manager's `protect PROJECT:PATH`

**Found by** an independent test of recent fixes (a model).

**How it showed.** PATH has a link to `/scratch/lab/raw`, and the project has an unrelated, unsaved `raw/`. A manager's protect exits 3
and names its files.

**Cause.** Since the fix of `foreign_path_protect_skips_link_targets`, any suffix of an external text that is an item counts as the target.

**Open.** That fix stays, since it prevents a loss. The core's record of the root would not decide the case, because a publish root can be
reached through a link that only the agent knows. An exact fix needs a call by which the agent resolves pinned texts for other users. It was
not attempted.

**Test.** `test/reproductions/wrong/external_link_fails_foreign_path_protect.py`, an expected failure.
