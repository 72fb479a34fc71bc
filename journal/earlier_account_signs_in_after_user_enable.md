# A name's previous holder signs in again after `user enable`, and reads the new holder's data

**Found by** an independent test of the list of promises (a model).

**Trigger.** plain use. alice signs in through OpenID Connect and is disabled. `user enable`, without
`--keep-credentials`, and `user add --existing` give the name to another person, who logs in with the token and gets
a grant. The first account signs in again.

**Expected.** exit 3. The operator's guide says that an enabled user needs a new token, and that a user who has
logged in with a token is never taken over.

**Got.** the sign-in and `cat` exit 0.

**Runs.** 3 of 3; 2 controls passed.

**Probable cause.** from version 2, internal/state/access/membership/user.go:160 keeps `AccountDigest`, and the
enable never clears it, although internal/cli/setup/user.go:135 revokes because "the name may now be another
person's". Confirmed by the control and by reading. The kept binding may be intended for a returning person; no
document says so.

**Same mistake elsewhere.** a pending `--allow-sign-in` outlives `user revoke-credentials` and `create-admin
--revoke-others` (seen once).

**Status: open.** No fix has been tried yet. Suggested: an enable without `--keep-credentials` clears
`AccountDigest`; both revocations clear `MayBindAccount`.

**Test.** `test/reproductions/access/earlier_account_signs_in_after_user_enable.py`, an expected failure.
