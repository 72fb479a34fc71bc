# A gateway that reaches no core stops all resharing

**Found by** the search for siblings of `gateway_address_alias_blocks_resharing` (a model).

**How it showed.** A gateway that the cores reach, and that reaches no core, kept proving its shares. The coordinator
waits for such a holder without a limit or a warning. Only the proofs were reproduced.

**Cause.** A proof did not depend on the gateway's ability to join an attempt or to authorize a read.

**Fix.** A gateway gives no proofs once it has had no key state from a core for 15 s. `key_holder_silent` then names it
with that cause, and resharings leave it out after the grace period.

**Test.** `TestGatewayThatReachesNoCoreStopsProvingItsShares`.
