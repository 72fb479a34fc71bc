# A `snapshot prune` that timed out deletes snapshots that were committed after it exited

**Found by** an independent test of the core (a model).

**Trigger.** the link between the owner's site and the `durability` leader stalls. With one snapshot, `snapshot
prune --keep-last 1 --timeout 2s` exits 4. The site's core crashes, and two protects commit snapshots 2 and 3
through another core. The link recovers.

**Expected.** the prune selects nothing at any instant of its run, so all three stay.

**Got.** snapshot 2 is pruned, and `cat --snapshot 2` exits 3 after the retention period.

**Runs.** 2 of 2, both in the third attempt; 1 of 1 control passed. It depends on timing: the script makes up to
three attempts, and one HOLDS proves nothing.

**Cause.** `Apply` evaluates the rules on the snapshots that exist when the proposal arrives, which can be at any
time.

**Fix.** The commit of a snapshot marks its collection, and a prune whose read index precedes that mark is rejected.
[command-order.md](../../decisions/command-order.md) has the mechanism and the cost.

**Test.** `TestLateCallOfEveryOrderedMethodIsRejected`, `TestCommandOrder`, and
`test/reproductions/loss/timed_out_prune_releases_later_snapshots.py`.
