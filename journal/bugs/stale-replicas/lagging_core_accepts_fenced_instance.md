# A fenced store keeps running while its core lacks a link to the `access` leader

**Found by** a review of reads of unconfirmed state (a model).

**How it showed.** With that one link cut, `node select` gave a clone the store's epoch. The original was still running
over two minutes later.

**Cause.** A core checked epochs in its local replica, however old. It could still commit in other groups.

**Fix.** A core that has known of an unapplied `access` entry for a second first waits for a linearizable read. If that
fails, the node asks another core, which refuses it.

**Cost.** The calls of stores, gateways and agents move away from such a core. A fenced node stops only after that
failover, so later than the usual 2 s.

**Tests.** `TestFencedStoreStopsAlthoughItsCoreLacksALinkToTheLeader`.
