# A named directory leaves with an unrelated link

**Found by** an independent test of the clients (a model).

**How it showed.** `tree/output` was added by name, and had no item when a link to `tree` was added. After the removal of
that link, updates no longer brought it back.

**Cause.** What is named within a new target was derived from the items there, and not from the rules.

**Fix.** The mirrored directories beneath a new target are recorded as named too.

**Tests.** `TestSnapshots/unlinked-nested`, and `test/reproductions/wrong/link_removal_cancels_named_directory.py`.
