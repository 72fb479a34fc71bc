# A deleted file outlives the link that pinned it from a snapshot

**Found by** an independent test of the clients (a model).

**How it showed.** The link was removed and the project updated, but the file stayed, because another link led to its
directory.

**Cause.** The directory kept the file as a target, and its own rule `FIXED` kept updates from dropping it.

**Fix.** A target that stays only within a wider one loses its own rule. Until the next update it is served like any deleted
file of a mirrored directory.

**Tests.** `TestSnapshots/rechecked`, and `test/reproductions/access/snapshot_target_outlives_its_link.py`.
