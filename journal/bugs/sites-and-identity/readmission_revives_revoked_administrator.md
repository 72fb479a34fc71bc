# A site that is admitted again after a restore loses its revocations

**Found by** an independent test of the operator's tools (a model).

**Trigger.** rare fault, at d403819. A site joins after the backup and runs `site create-admin
--revoke-others`. Restore with a current replica, and repeat the admission, which keeps the site's authority.

**Expected.** the stolen profile stays refused.

**Got.** it downloads all metadata with `core backup`.

**Cause.** An admitted site started without revocations.

**Fix.** The restore records the sites that its backup lacks. Under version 3, an admission with the same authority
takes their revocations.

**Tests.** `TestReadmittedSiteKeepsItsRevocations`,
`test/reproductions/access/readmission_revives_revoked_administrator.py`.
