# `s3 credentials` and `console` accept a revoked gateway

**Found by** an independent test of the runbooks (a model).

**Trigger.** plain use. `site revoke-node gateway gateway`, while that gateway still runs at its address. 10 s later
(once 95 s), a profile that has been idle runs either command. Every core is reachable.

**Expected.** exit 4, "the credentials of gateway of site05 were revoked".

**Got.** 11 and 13 of 20 commands exit 0. The user gets the revoked gateway's endpoint, keys for 30 days and its
certificate as `AWS_CA_BUNDLE`, or its console link. One profile succeeded three times in a row.

**Runs.** 3 of 3; 2 controls passed.

**Probable cause.** internal/network/profile/profile.go:129 refreshes the cached directory in the background, and
the call to the gateway races with it. Inferred.

**Same mistake elsewhere.** `renewIfDue` (profile.go:119) always precedes the refresh; a replaced authority is
probably accepted likewise. Neither was run.

**Status: open.** No fix has been tried yet. Suggested: fetch the current directory before calling a gateway, if a
core answers.

**Test.** `test/reproductions/access/idle_profile_accepts_revoked_gateway.py`, an expected failure.
