# A replaced authority's approval still releases preserved fragments

**Found by** an independent test of the runbooks (a model).

**How it showed.** An approval of a replaced authority helped to release the preserved fragments.

**Cause.** Those approvals are in the `durability` group, which the replacement cannot change.

**Fix.** Each approval's command carries the index of every site's last revocation of its administrators, and earlier
approvals do not count.

**Test.** `TestReleaseApprovalOfRevokedAdministratorsIsVoid`.
