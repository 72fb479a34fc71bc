# A second gateway renews the certificate of a closed OpenID Connect account

**Found by** an independent test of the list of promises (a model).

**How it showed.** With the first gateway down, a second one without `[oidc]` renewed the expired certificate of a
closed account.

**Cause.** A gateway without a provider skipped the check, although the user was bound to an account.

**Fix.** Such a gateway answers "unavailable" and names the missing table, so that the profile tries another.

**Cost.** Bound users renew only at gateways that have the table.

**Test.** `TestGatewayWithoutProviderRenewsNoBoundUser`.
