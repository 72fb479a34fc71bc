# The stripes of a collection that only `durability` has are never repaired, and block `site leave`

**Found by** an independent test (a model).

**Trigger.** The restored `durability` group is ahead of `access`, and has stripes of a later collection.

**Cause.** Nobody could confirm it. Besides, `GetStripe` failed when it looked up the collection's agent, so stores could not
serve, check or delete those fragments. That is why lifting the suspension alone did not end the stall.

**Fix.** Repair exempts such a collection, and `GetStripe` names no agent for it. Sweeps still skip it.

**Tests.** `TestStripesOfALostCollectionBlockNoLeave`.
