# A `protect --retain-until` that timed out binds the copies of a new owner

**Found by** a search for siblings of [a related bug](delayed_transfer_does_not_fence_later_unprotect.md) (a model), and then reproduced.

**How it showed.** `protect PROJECT: --retain-until 2099-01-01` timed out in a stalled link, and `transfer` exited 0. The new owner
saw a copy without a retention. Once the link had recovered, the copy was retained until 2099.

**Cause.** Only releases and prunes checked the mark of a transfer.

**Fix.** A retention, a pin of an existing copy and the commit of a snapshot check it too, and that of the owner's `user disable`
or `user revoke-credentials`. A call that sets a retention is also ordered in `access` against a delayed transfer, as a release is.
The snapshot's case is from reading: three attempts to stall its commit at the right moment failed.

**Cost.** With `--retain-until`, one more commit for each snapshot, or for each 512 files of a project. A protect that runs during
a failed transfer, or a `user enable` of its owner, starts again once. Not timed.

**Tests.** `TestTransferFencesTheRetentionsAndSnapshotsOfEarlierProtects`, `TestReleaseAndTransferFenceEachOtherInAccess`,
`test/reproductions/access/timed_out_retention_binds_transferred_copies.py`.
