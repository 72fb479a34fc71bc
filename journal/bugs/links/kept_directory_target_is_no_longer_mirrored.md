# A directory target that outlives a wider one is no longer mirrored

**Found by** an independent test of the clients (a model).

**How it showed.** After the link to `tree` was removed, an update no longer dropped a deleted file of `tree/inner`, which
another link kept.

**Cause.** The inner directory had no rule of its own, and that of `tree` left with it.

**Fix.** A directory target within a mirrored one gets its own rule. Passing the rule on at the removal was dismissed:
`Apply` cannot tell a kept file from a directory, and a file must not be mirrored.

**Tests.** `TestSnapshots/unlinked-nested`, and `test/reproductions/access/kept_directory_target_is_no_longer_mirrored.py`.
