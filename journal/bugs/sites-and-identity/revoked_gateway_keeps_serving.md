# A revoked gateway keeps serving S3 and the console

**Found by** the table test of every way of ending access, when it was written.

**How it showed.** After `site revoke-node gateway`, its keys and sessions still downloaded files.

**Cause.** The gateway calls the cores with certificates of its users, so they never see its own.

**Fix.** Before a request, the gateway refreshes a directory that is older than a second, as the user, and refuses
if it is revoked itself. That stops an unmodified gateway. Whoever has its disks holds the site's authority, which
only `site replace-authority` ends.

**Test.** `TestEveryEndOfAccessHoldsAtEveryInterface/revoke-node`.
