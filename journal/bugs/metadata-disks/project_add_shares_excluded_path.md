# `project add` shared an excluded directory from an older snapshot

**Found by.** An independent test of the clients (a model).

**Symptom.** A directory was protected and later excluded. `project add --collection survey *` exited 0, and a member
read its files.

**Cause.** A path without index entries is taken from the last snapshot that has it, so that a deleted file can be
granted by name. An excluded path has no entries either, but still exists, so a shell pattern names it.

**Fix.** That fallback skips whatever the collection's patterns exclude, also inside a deleted directory. `--snapshot`
and `--at` still add such a path.

**Test.** `TestAdditionTakesExcludedPathsOnlyFromANamedSnapshot`.
