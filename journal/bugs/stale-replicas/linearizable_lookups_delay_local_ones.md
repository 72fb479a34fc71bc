# Linearizable lookups delay a client's local ones

**Found by** an independent review of the client's queue of lookups.

**Trigger.** A client with `ConfirmRefusals` looks up 256 absent paths at once while its core has no majority. It then looks up
an existing path as a gRPC call, as it does whenever it renews its lookup connection.

**Expected.** The local replica answers at once.

**Got.** The lookup waited 2 s, until the confirmations had timed out.

**Cause.** Both kinds of call shared one queue, so those that waited for other sites took all of its capacity.

**Fix.** Linearizable lookups have their own queue.

**Test.** `TestLinearizableLookupsDoNotDelayLocalOnes`.
