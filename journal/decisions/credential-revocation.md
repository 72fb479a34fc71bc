# Revoking credentials

After the theft of a profile, the only remedy was `user disable` and a new user name, which loses the
user's grants. An administrator's certificate and an S3 key could not be revoked at all, and an expired
certificate renews itself, so they never ended.

| Option | Verdict |
|---|---|
| A list of revoked keys | The administrator does not know the key, and a thief can derive agents, S3 keys and sessions from a profile. Not built |
| "Invalid if issued before time T" | Gateways issue by their own clocks, which may be ten minutes off: either a fresh login is refused or a thief's last agent survives. A renewal would also need the first issue time. Not built |
| A generation from the access log, inherited by derived credentials | Chosen. No clock, and one comparison |

The generation of a login is the user's record version in the reply to the token's redemption. Reading it
afterwards would let a redemption just before a revocation obtain the new generation. An agent's enrolment
is checked in the state machine for the same reason.

Revocations are in the directory, not in the user's record, because every node caches the directory. So
the relay, an agent and the administrators' calls, which never read a user's record, refuse too. The price
is about 30 bytes in the directory for each revoked user and agent, for good, and a linear scan of one
site's list on each call. A site with thousands of revocations would need a map.

The revocation does not cover a site's nodes. `site add-node gateway` hands an administrator the site's
authority, so a thief who runs it before the revocation keeps the site. Closing that needs rotation of the
authority, which is not built.

## A bug found on the way

Listing the places that enforce `user disable` showed that `unprotect` was not one: a disabled user could
release every durable copy of their collections, which are deleted after the retention period. The last
assertion of `TestRevokedCredentialsAreRefusedAndNewOnesWork` got exit code 0 before the fix.
