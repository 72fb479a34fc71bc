# A transfer approval of a replaced authority still counts

**Found by** an independent test of the list of promises (a model).

**How it showed.** An approval of a transfer still counted after its site's authority was replaced.

**Cause.** The replacement deleted only the approvals in the membership records. `site create-admin --revoke-others`
deleted none.

**Fix.** From version 3, both record their log index in the site's entry, and an approval counts only while the index
that was stored with it is current. `--revoke-others` also deletes the site's other approvals and invitations.

**Test.** `TestTransferApprovalOfRevokedAdministratorsIsVoid` and `TestRevocationEndsPendingPermissions`.
