# Violations found in the consensus layer

## One flipped bit stopped a core for good

- **Symptom.** In the process campaign, a core exited with a Pebble checksum error and never started
  again, although its other metadata disk was intact (4 of 28 seeds).
- **Cause.** Reads came from one mirror, and nothing fell back to the other on corruption.
- **Fix.** `c4a780d` repairs corrupt files from the other disk.

## A recovering majority waited forever

The default 100 schedules of `TestRandomFaults` passed; 5 of 20,000 did not converge. None lost an
entry. There were three causes, fixed in `94c7aa8`.

| Seed | Cause | Fix |
|---|---|---|
| 9044 | Recovering voters dropped pre-votes at or below their term floor without an answer, so the only voter that could campaign never learned their term | Reject with the current term |
| 13277 | A leader sent an uncommitted voter set to learners and crashed before its own fsync. The learners' logs then set a floor that no voter could meet | A pending set counts only if it lies within the bound that its predecessors give |
| 16431 | Followers applied the end of a joint configuration, crashed before the commit index was saved, and waited for an outgoing voter whose disk was gone | Save the commit index when it commits a voter set |

The first fix alone left 16 failures in 100,800 schedules.

**The first version of the second fix was unsafe.** A sole voter needs no answers, so its bound was
empty and it ignored the voter sets in its own log. A founder that was rolled back to its first
seconds then answered reads, and seed 40499 returned a stale read index. That seed stopped failing
when the third fix shifted its schedule, which proved nothing: replaying it without the third fix
showed the cause, and a full run failed about 1% of all schedules. The bound now includes the sole
voter's own log. That version was never committed.

## New voters did not know that they were voters

- **Symptom.** After those fixes, 1 of 100,800 schedules (seed 32758) had a group without a leader.
- **Cause.** The voters had just been replaced by three other sites. Two of them held the entry but
  had crashed before learning that it was committed, so they took themselves for learners. The old
  voters had applied the change and no longer campaigned.
- **Fix.** `14728d8`: a replica without a leader commits up to a voter set that a peer has applied,
  if its own log has that entry. Enabling the fix only 30 s into the failing schedule ends the stall,
  which shows that it is the fix and not a shifted schedule.

A regression seed pins a schedule only until the protocol's messages change, and these had stopped
doing so. Scripts in `recovery_test.go` replace them; `consensus-mutations.md` has the evidence.

## A founder on its first disk forked

- **Symptom.** A founder whose disks went back to when it was the only voter needed no answers, elected
  itself at once, and refused the other sites, which its old directory did not list.
- **What cannot be had.** With no message from another site, that disk is identical to the disk of a real
  federation of one. Only a manual confirmation of every restart of such a federation would close that.
- **Fix.** A sole voter waits for every site that it knows, and 4 s for those that it does not
  (`sole_voter.go`). Those prove membership with a secret from the replicated state (`rollback.go`).
- **Rejected.** Stopping on any unknown core certificate lets anybody stop a federation of one. The Raft
  ID has only 32 random bits. Keeping the founder's log after the report is unsafe: it may have forked in
  an earlier boot, and both histories use the same term numbers.
- **Found on the way.** A core whose service failed closed Pebble under its running handlers, and ended
  in a panic that hid the error.

## A replaced voter set blocked recovery

- **Symptom.** 1 of 10,000 schedules (seed 24576) never elected a leader. No entry was lost.
- **Cause.** A former leader's log had a voter set of term 8 that term 9 had replaced. Its position was
  below the bound, so it counted, and its would-be voters, all learners, held one entry that no voter had.
- **Fix.** A committed set is in every log that reaches the bound of its predecessors, so only a log that
  ends at that bound supplies pending sets. `TestReplacedVoterSetSetsNoFloor` fails without the fix, and
  so does the seed with only the fix removed.
- **The rest of it.** I knew that the stall remained if the set is uncommitted in that very log, its learners
  are ahead of every voter, and a majority restarts, and left it because no schedule had shown it. Seed
  20038456 then did, as 1 of 100,800. Recovery now ignores a pending joint set, since each of its decisions
  also takes a majority of the outgoing voters. A sole outgoing voter is excepted, because nobody else can
  answer for it. The set that ends the joint one still counts: its voters have seen the joint set committed,
  so they can campaign. `TestUncommittedJointSetSetsNoFloor` fails without the fix.

Seed 202147 also stalled, by a fault of the simulation. It emptied a disk while a change to three voters
was still on its way, and with three voters a restart beside an emptied disk waits for `core recover`
by design. The simulation's precondition now covers changes in flight.

## Crashes during a change of voters

Every stall above involved a change of voters, and each took 10,000 to 100,000 general schedules to find.
Those schedules also never start from a sole voter. `TestCrashesDuringVoterChanges` waits for the entry that
changes the voters, and cuts links and crashes cores within the next 40 ms. On `a523cfc`, 82 of its first
20,000 schedules never elected a leader. None lost an entry. I should have written it after the first stall.

| Cause | Schedules | Fix |
|---|--:|---|
| A sole voter synced a joint set, sent a later entry, and crashed before syncing that. The learners' logs set its floor, and they did not know that they were voters. This was a known fault | 81 | A sole voter sends an entry only after its own sync. Its commits wait for nobody else, so they are no slower |
| All outgoing voters had applied the joint set and restarted. The incoming ones had a later entry but not the commit index. They learn that from answers to reads, and a recovering voter gives none | 1 | The recovery query carries the term of the asker's voter set, beside its index |

With the first fix alone, 2 of 20,000 failed, both from the second cause. With both, 60,000 passed; by then
the schedules also rolled back the leader's disk.

- **Rejected.** A sole voter could take its synced joint set as committed. After two rollbacks that set can
  belong to an abandoned history, so it needs a guard, whereas delaying a message is always safe.
- **A safety gain from the first fix.** A restored sole voter used to resume unless a learner's commit index
  exceeded its log. It then replaced an acknowledged entry that the learners held but did not know to be
  committed. A longer log could not count against it, since an ordinary crash also left one. Now it does.
- **That inference was too wide at first.** The independent reviewer let the schedules shrink to one voter, and 68
  of 2,000 stalled: entries sent under the preceding joint set, also by another leader, can be uncommitted.
  Delaying appends under that set still left 1 of 10,000. The inference now applies only to the founder's
  first set, and the schedules include one and two voters.

Each of the three changes has a script in `voter_change_test.go` that fails when only that change is removed.

## A start on full disks erased the replica

- **Symptom.** The known fault was only that a core with two full disks ended in a panic. A test that fills
  both disks at every third operation and then restarts found worse: after one start on full disks, the
  next start had an empty store. A federation of one would have lost everything; in a larger one the core
  rejoins as a learner.
- **Cause.** The mirror removed a failed member's label before it had labelled another. A full disk permits
  the removal but not the new label, so both labels went, and directories without labels are emptied. The
  fault campaign missed it because it frees the space before it restarts the core.
- **Fix.** A label is removed only after a newer one is written. A source that is only full is no longer
  given up for a stale member.
- **The panic.** Replacing Pebble's `Fatalf` is not enough: it also panics directly when it rotates or
  writes its log, and retries a failed flush forever, also inside `Open`. The file system that Pebble sees
  now ends the process at a write that fails on every disk. The campaign permits no panic, and requires the
  error line of a core that exits during `fill-site`.
- **Cost.** A core with room for its log but not for a compaction now exits, where it used to retry.
