# `grant --with-snapshots=false` exits 0 while the user still reads snapshots

**Found by** an independent test of groups and guests.

**Trigger.** The user also has the snapshots through a group, or is a manager.

**Expected.** Exit code 3, as for `revoke` and for a demotion.

**Got.** Exit code 0, and the user still read deleted and excluded files. A second `grant --role reader` also exited 0
for a manager through a group.

**Cause.** `addGrant` looked for groups only if the role was lower than that of the previous grant.

**Fix.** The request states what it removes, and fails while a group or the role keeps that.

**Test.** `TestNarrowingOfAGrantFailsWhileTheAccessRemains`.
