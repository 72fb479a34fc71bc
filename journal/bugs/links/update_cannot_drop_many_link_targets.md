# An update cannot drop many link targets

**Found by** an independent test of the clients (a model).

**How it showed.** Each `project update` exited 2 once the dropped targets had over 16 MiB of names.

**Cause.** The stage listed each dropped target in its log entry.

**Fix.** The entry names only the links, and [readers derive the targets](link_withdrawal_breaks_backups.md).

**Tests.** `TestSnapshots/relinked` for the derivation, and
`test/reproductions/other/update_cannot_drop_many_link_targets.py`.

**Regression test.** `testUpdateDropsManyLinkTargets` in `test/regressions`.
