# A later restore revives revoked profiles of an undone restore

**Found by** an independent test of the fixes to `core restore` (a model).

**Symptom.** Profiles of a mistaken restore were revoked after it was undone. They worked again after the restore of a
backup that had the revocation.

**Cause.** Servers recognized their generation by its distance above the directory's version, which the next restore
raises to a random index of the same range.

**Fix.** Under version 3, the directory lists the indexes that each restore has skipped. A generation among them counts
as 0, as does one more than 2^30 above the directory's version.

**Limit.** Two restores draw first indexes that close about once in 1,000 times (calculated). The profiles then stay
valid. A backup of version 1 or 2 records no skipped indexes.

**Tests.** `TestLaterRestoreKeepsUndoneGenerationsCleared`,
`test/reproductions/access/restore_revives_credentials_of_undone_restore.py`.
