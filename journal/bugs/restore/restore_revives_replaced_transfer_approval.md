# A restore revives a transfer approval that its site had replaced

**Found by** a review of `core restore` (a model).

**How it showed.** A site approved the transfer of a disabled owner's collection, and after a backup approved another user instead.
After the restore, the first user's own site completed the transfer alone, and that user read the files.

**Cause.** The restore dropped the approvals of admissions and expulsions, but not those of transfers.

**Fix.** It drops those too.

**Cost.** Administrators repeat a pending `transfer` after a restore.

**Tests.** `TestRestoreDropsTransferApprovals`, `test/reproductions/access/restore_revives_replaced_transfer_approval.py`.
