# A revoked gateway serves S3 while its core hangs

**Found by** an independent test, with the script `revoked_gateway_serves_s3_while_its_core_hangs.py`.

**Symptom.** A GET that began 3 s after `site revoke-node` got the object.

**Cause.** After 1 s without a reply, the gateway checked its cached registry. From reading, a core that was cut off also answered with a stale one.

**Fix.** The request waits for a registry that is at most 1.5 s stale, from any core, and fails without one. The status pages accept a stale one, since they show no file
and explain the outage. A first attempt exempted only administrators, and waited 30 s; two tests of the console during outages failed.

**Cost.** Without a majority of cores, S3 and a user's console refuse listings too.

**Test.** `TestGatewayServesNoUserWithoutARecentRegistry`.
