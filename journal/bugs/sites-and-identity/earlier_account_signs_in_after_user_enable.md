# A name's previous holder signs in again after `user enable`, and reads the new holder's data

**Found by** an independent test of the list of promises (a model).

**How it showed.** A name was enabled for another person, and its previous holder signed in again and read that person's
data.

**Cause.** `user enable` revoked the credentials, but kept the binding to the provider's account. An unused
`--allow-sign-in` likewise outlived every revocation.

**Fix.** From version 3, revoking a disabled user's credentials, as `user enable` does, clears the binding. Revoking a
user, the administrators or the authority ends unused permissions to sign in.

**Cost.** A returning person needs `--keep-credentials` or `user add --allow-sign-in`.

**Test.** `TestNameIsNeverTakenOver`, which had asserted the second sign-in, and `TestRevocationEndsPendingPermissions`.
