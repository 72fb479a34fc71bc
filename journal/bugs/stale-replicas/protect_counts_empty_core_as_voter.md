# A save counts an empty core for the replica that it has lost

**Found by** an independent test: `protect_counts_empty_core_as_voter`. Between a reset core's first heartbeat and the removal of its old
Raft ID, `protect` exited 0 with four real voters of five.

**Cause.** The check matched voters and live peers by site name.

**Fix.** `GroupStatus.ErasedVoters` names the voters whose site now has another Raft ID, and they do not count. The answer to the check's ping has
the ID too, since the empty core can answer before its first heartbeat arrives.

**Tests.** `TestStatusNamesAVoterThatRestartedEmpty`, `TestErasedVoterDoesNotCount`.
