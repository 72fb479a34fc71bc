# An outage of the identity provider fails `login` with exit code 1

**Found by** an independent test (a model): `provider_outage_fails_login_with_permanent_code`. The provider answered 503, and `login` and `agent enroll` did not retry.

**Cause.** Only a network error counted as unavailable. The errors of the OIDC library lack the status, and that of the signing keys lacks its cause too.

**Fix.** The transport of each sign-in records whether its last request failed, or got 429 or 5xx. It passes the reply on, because some providers send the device flow's `slow_down` with 429.

**Test.** `TestOutageOfTheIdentityProviderIsUnavailable`.
