# The profile of `s3 profile` gets keys of another gateway

**Found by** an independent test (a model): `s3_profile_gets_keys_of_another_gateway`. Every sync failed with status 403, although both gateways were healthy.

**Cause.** The profile named one gateway's endpoint, while its `credential_process` asked whichever gateway answered first. Keys work only at their issuer.

**Fix.** The profile passes that gateway to `s3 credentials --gateway`. A profile that was printed earlier must be printed again.

**Test.** `TestWebAddressesAreThoseThatTheUserReaches`.
