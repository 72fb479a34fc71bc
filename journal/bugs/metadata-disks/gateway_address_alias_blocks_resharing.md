# A second address of one gateway stops all resharing, with no warning in `status`

**Found by** an independent test of the core (a model).

**How it showed.** After `site set --gateway-address` with a forwarded port, no resharing finished and `site leave`
exited 4.

**Cause.** The gateway compared the first listed address with its `advertise_address` as text, and became a standby. It
still proved its share, so the coordinator waited for it without a limit.

**Fix.** Each request for proofs names the address that the caller dialled. A gateway that was reached through the first
listed address within 30 s is the first. Having the gateway dial that address itself was rejected, since a forwarded
port need not work from inside the site.

**Test.** `TestGatewayListedUnderAnAliasTakesPartInResharing`.
