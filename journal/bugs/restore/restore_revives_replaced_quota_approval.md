# A restore revives a replaced approval of a quota

**Found by** an independent test (a model).

**How it showed.** One current approval lifted a site's quota, together with one that its site had replaced after the backup.

**Cause.** The restore dropped the pending approvals in `access`, but not those in `durability`.

**Fix.** `PrepareRestore` drops them too.

**Test.** `TestRestoreDropsPendingQuotaApprovals`. The script is `restore_revives_replaced_quota_approval.py`.
