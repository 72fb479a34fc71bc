# Lookups and changes time out on full links

**Found by** a run of the main job with 2,016 simultaneous owners on 14 machines (a model).

**How it showed.** 18% of the lookups and changes failed, and the lookup p99 was the timeout of 10 s.

**Causes.**

1. Each Raft lane is one TCP connection. At a round trip of 200 ms and 2 to 5% loss, CUBIC kept 3 to 10 packets in flight: about 0.3 Mbit/s, where one shard needs 0.45.
2. A shard that lagged by 400 ms had every lookup forwarded over the same link, for up to 1.5 s each. A client has 256 such calls at a time.
3. After one forwarded fetch, the next lookups of that shard needed a linearizable read.
4. After one reply of "unavailable" to any call, a client could open its lookup connection to another site's core, and kept it for 10 s.

**Fix.** Lanes use BBR at low rates. The limits on lag grow with the link's delay, which also removes most forwarded fetches. If a congested link carries no forwarded lookup within 1.5 s, lookups stay local for 10 s.
A lookup connection goes to the own core while that is reachable.

**Tests.** `TestOnlyALowRateIgnoresPacketLoss`, `TestLookupDoesNotCrossTheLinkThatDelaysItsShard`, `TestLookupsStayLocalAfterACongestedLinkHasCarriedNone`,
`TestLookupsStayAtTheOwnCoreAfterAnotherCallFailedThere`.

**Cost.** On a congested link, a lookup can miss another client's change for 4.4 s instead of 0.4 s; its reply states the staleness as before.
In those 10 s, an answer can be older than an earlier one of the leader, as after the loss of a link. Without the module `tcp_bbr`, the first cause remains.
[The decision](../../decisions/core-on-full-links.md) has the measurements.
