# A repeated `site add-node` gives the store's epoch to its refused clone

**Found by** an independent test of the list of promises (a model).

**Trigger.** rare fault. A clone of a store runs and is refused. The administrator stops the real store, runs `site
add-node` for it again with the same options, and starts it.

**Expected.** a copy that was refused waits for `node select` (docs/identity.md, Instances); two copies never
alternate.

**Got.** the clone takes the epoch, and the real store, just enrolled, is refused.

**Runs.** 3 of 3; 2 controls passed.

**Probable cause.** `registerNode` clears `Holder` (internal/state/access/membership/instance.go:130), and
`IsFenced` returns false without a holder (line 39), before it reads `claim.IsFenced`. Only an agent's old
credentials are revoked. Confirmed by the control and by reading.

**Same mistake elsewhere.** gateways, and `--replace` on a new machine while a refused copy runs; inferred.

**Status: open.** No fix has been tried yet. Suggested: after an enrolment, admit only claims with the record's
`PublicKey`, unless `node select` chooses another.

**Test.** `test/reproductions/access/add_node_lets_refused_store_take_over.py`, an expected failure.
