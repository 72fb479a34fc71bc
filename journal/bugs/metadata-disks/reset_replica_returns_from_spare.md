# A replica returns after `core reset` from a disk that hung

**Found by** a review of the code (a model), and then shown with a mount that never answers.

**How it showed.** A spare held the mirror of a failed metadata disk, and hung during `core reset`, which exited with
code 0. When it responded again, the core had its old replica, and `core restore` refused it.

**Cause.** The reset skips a hung spare and any unmounted disk. It left no label, so the skipped copy was the newest.

**Fix.** The reset labels an empty mirror, which supersedes every earlier copy. Refusing a hung spare, like a
[hung metadata disk](reset_waits_for_hung_disk.md), would miss the disk that the operator then unmounts.
Nothing is labelled if no metadata disk works.

**Tests.** `TestCopyThatMissedMoveAsideIsNotOpened`, `test/reproductions/wrong/reset_replica_returns_from_spare.py`.

**Regression test.** `TestResetSupersedesTheReplicaOnAnAbsentSpare` in `test/regressions`.
