# A new authority leaves the sealing keys of the core and the store in place

**Found by** an independent test of the fixes (a model), from reading.

**Cause.** `site replace-authority --install` replaced only the gateway's sealing key. The new credentials of the core and
the store were sealed under keys that the thief of the old disks may have, so one later disk would have yielded them.

**Fix.** It replaces their sealing keys before it writes their credentials.

**From the same reading.** With one state directory, a core or store sealed its credentials on three disks, where the
loss of two destroys them. It now needs four, as the manual says.

**Tests.** `TestInstalledAuthorityReplacesEverySealingKey` and `TestSecretNameNeedsFourDisksWithOneStateDirectory`. Both
fail without the fixes.
