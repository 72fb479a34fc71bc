# `restore status` omits a guest that the confirmation revives

**Found by** an independent test of groups and guests.

**Trigger.** A user who manages a project only through a group creates a guest. A restore loses `guest revoke`.

**Expected.** `restore status` and `guest list` show that guest, so that the project's owner can revoke it again.

**Got.** Neither showed it, and it read again once the project and the group were confirmed. Conversely, any `revoke` in
the project, or a second restore, ended such a guest for good while the group was suspended.

**Cause.** `isGuestValid` took a creator whose group is suspended for one who has lost the right to grant.

**Fix.** Such a guest is valid, and `GetGuestAccess` refuses it until the group is confirmed.

**Test.** `TestGuestOfASuspendedGroupsMemberIsListedAndAwaitsTheConfirmation`.
