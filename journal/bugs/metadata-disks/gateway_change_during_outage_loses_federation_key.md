# Changes of the first gateway during an outage lose the federation key

**Found by** an independent test: `gateway_change_during_outage_loses_federation_key`. One of five sites was down, two others moved to new gateways
with exit code 0, and the loss of two sites then left one share of the two required.

**Cause.** Only a site's first gateway is asked for its share, and a resharing waits for every holder until the grace period ends. `site set` checked neither.

**Fix.** The change is refused while it would take a working share from a key that has no more than its margin of two, and another holder is silent.
Otherwise the command exits 0 only once the new gateway has proved a share of each key. A gateway that is already gone can still be replaced at any time.

A second test, `concurrent_gateway_changes_make_key_unavailable`, had four sites pass the check at once. From version 5 the command therefore
carries the version of the registry that was checked (`TestGatewayChangeNeedsTheCheckedRegistry`).

**Cost.** The command waits for a resharing. **Test.** `TestFirstGatewayKeepsItsRoleWhileTheKeyNeedsItsShare`.
