# A transferred collection cannot be published or compacted

**Found by** a review of the manual's limits (a model).

**How it showed.** After `transfer`, the new owner's `publish` exited 1 and `compact` exited 3, so the fragments of a
released file remained in a shared stripe.

**Cause.** The collection stays bound to the agent of its previous owner, and only that agent scans and compacts it.

**Fix.** `publish --move` changes the collection's publisher, agent and root in one `access` entry, and raises its move count.
Fetches, protects, compaction and regeneration already found the agent through the collection, and needed no change.

| Question | Choice | Rejected |
|---|---|---|
| The shard | It stays, and the new agent has a separate epoch and checkpoint there. All its epochs end together | Copying entries and project items between Raft groups cannot be atomic. Epochs in all shards would make every start wait for each |
| Late batches | The shard records the highest move count, and rejects lower ones | The core's check alone misses a batch that is already proposed. A new incarnation would empty the index |
| The incarnation, which the shard keeps per publisher | The new publisher inherits the highest | Without that, its first batch empties a collection that was once unpublished |
| An incomplete copy | No scan deletes an entry that it has never found in the new directory, until one whole scan succeeds. A lost cache starts that again | Guarding only the command's scan leaves the deletion to the next background scan |
| A move back | The agent discards its records and mounts when the move count differs | Its checkpoint still matches, although another agent has written the entries |
| Earlier releases | A new RPC for agents, and a check of the active version for cores | Both would ignore a new field, and such a core would replace the exclusions |

An exclusion that is an absolute path beneath the former root gets a relative form in the same entry.

**What an independent test found.**

- After a restore, a former agent took its old record for a lost registration. A move back then replaced the exclusions and widened the
  region, with exit code 0. The moves that the directory lists now tell an outdated record.
- A move to an empty or mistaken directory failed, but had already ended all reads from the origin. The agent now looks up the first
  entries before it proposes. One matching name would be too weak, since many directories have a README.
- A directory that was empty in the new root was indexed as empty, above the entries whose deletion was withheld.

**Not covered.** As after a transfer, the former agent can still commit a stripe that it has reserved.

**Tests.** `test/scanning/move_test.go`, `TestMoveKeepsTheEntriesAndFencesLateCommands`,
`TestRehashAndMoveAreRefusedUntilTheyAreSupported`.
