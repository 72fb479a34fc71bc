# A second gateway renews the certificate of a closed OpenID Connect account

**Found by** an independent test of the list of promises (a model).

**Trigger.** ordinary fault. A site has `[oidc]` and a second gateway as `site add-node` writes it, without that
table. A bound user's account is closed. The first gateway is down when the expired profile is opened. The script
backdates the certificate by 100 days with the site's authority.

**Expected.** exit 3 or 4; access ends within 90 days of the account.

**Got.** the second gateway renews without asking the provider, and `cat` exits 0, also after the first gateway
returns.

**Runs.** 3 of 3; 3 controls passed (exit 3).

**Probable cause.** internal/server/gateway/enrollment.go:136 skips the check if `e.provider == nil`, although
`user.AccountDigest` is set. Confirmed by the control and by reading.

**Same mistake elsewhere.** an unreachable provider makes the first gateway answer "unavailable", with the same
failover. Such a renewal also drops the sealed refresh token, so a valid user's next renewal is refused. Both
inferred.

**Status: open.** No fix has been tried yet. Suggested: a gateway without a provider answers "unavailable" for a
bound user; `site add-node` should copy `[oidc]` or warn.

**Test.** `test/reproductions/access/second_gateway_renews_closed_account.py`, an expected failure.
