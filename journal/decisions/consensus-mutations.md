# Does the consensus simulation catch broken rules?

Each mutation removed one rule from `internal/consensus/protocol` (`go test -overlay`), and the package's
default tests ran without the abstract model, which does not run that code. An earlier check had stopped
after 5 mutations and left no list, so this one started again with 30.

**At first 15 of 30 passed unnoticed**, among them an acknowledgement sent before its fsync. The
simulation checked consequences only, and a broken promise loses an entry only after two or three further
faults within milliseconds. The pinned seeds of the four late fixes caught none of those fixes' removals.

Now `checkPromises` checks each vote, acknowledgement and recovery answer when it is sent, a new fault
delays applies, and `recovery_test.go` scripts the rare states. With one more mutation, for a
later change of the rule on pending voter sets, 30 of 31 are caught.

| Rule removed | Caught before | Caught now by |
|---|---|---|
| Recovery; its number of answers; the log floor; catching up before it ends; no campaign during it | Yes | Random schedules and scripts |
| No read answers while recovering (2); a majority for reads; the two conditions on an answering leader | Yes | Random schedules (the leader's term: 1 of 100) |
| Boot table in envelopes; dropping old acknowledgements; bounding a heartbeat's commit index; the sole voter's wait | Yes | Scripts |
| Outgoing voters count | By 1 schedule of 100, which then shifted | `TestReadAsksTheOutgoingVoters` |
| Sync before an acknowledgement or vote; boot on disk before an answer | No | `checkPromises`, in every schedule |
| A pulling learner syncs before it acknowledges | No | `TestPromotedLearnerSyncsBeforeItAcknowledges` |
| Term floor; raising the term; no acknowledgement before the floors; no `MsgTimeoutNow` while recovering | No | `TestRestoredVoterRefusesMessagesOfForgottenTerms` |
| Dropping old votes | No | `TestVoteOfAnEarlierBootDoesNotCount` |
| Pending voter sets count in reads; in recovery | No | `TestReadAsksTheVotersOfUnappliedSets`; `TestRecoveryAsksTheVotersOfUnappliedSets` |
| `commitVoterSet` compares terms | No | `TestAnswersDoNotCommitAReplacedEntry` |
| `rejectCandidate` (94c7aa8) | No | `TestOnlyCandidateLearnsTheTermOfRecoveringVoters` |
| The limit on pending voter sets (94c7aa8) | No | `TestVoterSetThatOnlyLearnersHoldSetsNoFloor` |
| Sync when a voter set commits (94c7aa8) | No | `TestRestartedVotersDoNotWaitForReleasedOnes` |
| `commitVoterSet` (14728d8) | No | `TestNewVoterLearnsOfItsPromotionFromAnswers` |
| A sole voter's own log bounds its floor | No | **Nothing** |

The last rule now matters only if the sole voter's log has a voter set whose sites its directory lacks,
because it otherwise waits for all of them. The simulation always gives a core the current directory.

The exhaustive model was not extended. It has one voter set and checks safety, while three of the late
fixes concern changes of voters and all four restore liveness. The safety of the limit on pending sets
therefore rests on those scripts, on random schedules and on the argument in `recovery.go`.

A wrong guess: `checkPromises` first failed 2 of 4,000 schedules, in which a learner acknowledged an index
beyond its stored log, and then 1 of 12,000 with a term beyond it. The flushed state covered both, and a
restart adopts its index and term. So the check was wrong, and now counts that state.
