# A replaced authority starts no resharing

**Found by** a review of the manual's limits (a model).

**How it showed.** A key share that was stolen with a gateway stayed current for up to 30 days after `site
replace-authority` or `site revoke-node`.

**Cause.** Only a change of holders or the epoch's age made a resharing due.

**Fix.** From version 3, both commands mark every key as exposed and abandon the open attempt, and an exposed key is
reshared.

**Test.** `TestKeyIsResharedAfterAGatewayMayHaveBeenStolen`.
