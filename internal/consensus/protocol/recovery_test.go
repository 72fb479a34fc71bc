package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
	"github.com/fedstore/fedstore/internal/consensus/simulation"
)

// These scripts reach states that about one random schedule in 10,000 does.

func findMessage(send protocol.Send, messageType raftpb.MessageType) *pb.RaftMessage {
	for _, message := range send.Envelope.GetMessages() {
		if raftpb.MessageType(message.GetType()) == messageType {
			return message
		}
	}
	return nil
}

func hasMembershipEntry(send protocol.Send) bool {
	return slices.ContainsFunc(findMessage(send, raftpb.MsgApp).GetEntries(), (*pb.RaftEntry).GetChangesMembership)
}

// newWorldWithVoters returns a world with one group, which site 1 leads.
func newWorldWithVoters(t *testing.T, siteCount, voterCount int) *simulation.World {
	options := makeOptions(siteCount, 1, 2*time.Millisecond)
	options.VoterCount = voterCount
	w := simulation.NewWorld(t, options)
	require.True(t, w.GetStatus(1, 0).IsLeader)
	return w
}

func restartSites(w *simulation.World, siteIDs ...uint32) {
	for _, siteID := range siteIDs {
		w.CrashSite(siteID)
		w.StartSite(siteID)
	}
}

func getVoterSites(w *simulation.World, siteID uint32) (siteIDs []uint32) {
	set := w.GetStatus(siteID, 0).Membership.GetVoterSet()
	for _, raftID := range slices.Concat(set.GetVoters(), set.GetOutgoingVoters()) {
		siteIDs = append(siteIDs, protocol.GetSiteID(raftID))
	}
	return siteIDs
}

// Site 3 loses a term and receives the messages of a slow peer, before and after it has its floors.
// The world checks what it sends in return.
func TestRestoredVoterRefusesMessagesOfForgottenTerms(t *testing.T) {
	t.Parallel()
	for _, hasAnswers := range []bool{false, true} {
		w := newWorldWithVoters(t, 3, 3)
		w.BackUpDisk(3)
		old := w.GetStatus(3, 0)
		restartSites(w, 1)
		w.RunUntil("a commit", 5*time.Second, proposeCommand(w, 1, 0))
		w.EndFaults()
		term := w.GetStatus(1, 0).Term

		w.RestoreDisk(3)
		w.Filter = func(_ uint32, send protocol.Send) bool {
			if send.SiteID == 3 {
				send.Envelope.Messages = nil
				if !hasAnswers {
					send.Envelope.Answers = nil
				}
			}
			return true
		}
		w.StartSite(3)
		for _, message := range []*pb.RaftMessage{
			{Type: int32(raftpb.MsgApp), Term: old.Term, LogTerm: old.Term, Index: old.CommitIndex},
			{Type: int32(raftpb.MsgVote), Term: term, LogTerm: term, Index: 1000},
			{Type: int32(raftpb.MsgTimeoutNow), Term: term},
		} {
			w.RunFor(time.Second)
			require.True(t, w.GetStatus(3, 0).IsRecovering)
			w.DeliverMessage(2, 3, message)
		}
		w.RunFor(time.Second)
		w.Finish()
	}
}

// A candidate has the vote of a boot that has ended, whose successor could vote again in that term.
func TestVoteOfAnEarlierBootDoesNotCount(t *testing.T) {
	t.Parallel()
	w := newWorldWithVoters(t, 5, 5)
	var request *pb.RaftMessage
	var candidateID uint32
	w.Filter = func(from uint32, send protocol.Send) bool {
		message := findMessage(send, raftpb.MsgVote)
		if request == nil {
			request, candidateID = message, from
		}
		return message == nil
	}
	w.CrashSite(1)
	w.RunUntil("a candidate", 5*time.Second, func() bool { return request != nil })
	voterIDs := slices.DeleteFunc([]uint32{2, 3, 4, 5}, func(siteID uint32) bool { return siteID == candidateID })
	w.DeliverMessage(candidateID, voterIDs[0], request)
	w.RunFor(20 * time.Millisecond)
	restartSites(w, voterIDs[0])
	w.RunFor(20 * time.Millisecond)
	w.DeliverMessage(candidateID, voterIDs[1], request)
	w.RunFor(20 * time.Millisecond)
	require.False(t, w.GetStatus(candidateID, 0).IsLeader)
	w.Finish()
}

// Sites 2 and 3 hold the entries that replace all voters but have not applied them, and are a
// majority of the voters that they know.
func TestReadAsksTheVotersOfUnappliedSets(t *testing.T) {
	t.Parallel()
	w := newWorldWithVoters(t, 6, 3)
	w.DelayApplies(2, time.Minute)
	w.DelayApplies(3, time.Minute)
	w.SetVoters(4, 5, 6)
	w.RunUntil("the new voters", 10*time.Second, func() bool { return slices.Equal(getVoterSites(w, 4), []uint32{4, 5, 6}) })
	w.IsolateSites(2, 3)
	w.RunUntil("a commit", 5*time.Second, proposeCommand(w, 4, 0))
	requireFailedRead(w, 2)
}

func requireFailedRead(w *simulation.World, siteID uint32) {
	var readErr error
	w.WaitLinearizable(siteID, 0, func(_ kv.Reader, err error) { readErr = err })
	w.RunUntil("a failed read", 10*time.Second, func() bool { return readErr != nil })
}

// The incoming voters have applied a joint configuration. The outgoing ones have not, and commit alone.
func TestReadAsksTheOutgoingVoters(t *testing.T) {
	t.Parallel()
	w := newWorldWithVoters(t, 6, 3)
	w.DelayApplies(1, time.Minute)
	w.SetVoters(4, 5, 6)
	w.RunUntil("the joint configuration", 10*time.Second, func() bool { return len(getVoterSites(w, 4)) == 6 })
	w.IsolateSites(4, 5, 6)
	commitIndex := w.GetStatus(1, 0).CommitIndex
	proposeCommand(w, 1, 0)
	w.RunUntil("a commit", time.Second, func() bool { return w.GetStatus(1, 0).CommitIndex > commitIndex })
	requireFailedRead(w, 4)
}

// Sites 1 and 4 commit an entry as new voters. Site 1 returns to a disk from before that change, and
// only sites 2 and 3 answer, which have not applied it. Site 5 lacks the entry and must not be elected.
func TestRecoveryAsksTheVotersOfUnappliedSets(t *testing.T) {
	t.Parallel()
	w := newWorldWithVoters(t, 5, 3)
	w.BackUpDisk(1)
	w.DelayApplies(2, time.Minute)
	w.DelayApplies(3, time.Minute)
	w.SetVoters(1, 4, 5)
	w.RunUntil("the new voters", 10*time.Second, func() bool { return slices.Equal(getVoterSites(w, 5), []uint32{1, 4, 5}) })
	w.IsolateSites(1, 4)
	w.RunUntil("a commit", time.Second, proposeCommand(w, 1, 0))

	w.HealLinks()
	w.IsolateSites(4)
	w.Filter = func(from uint32, send protocol.Send) bool {
		if from == 5 {
			send.Envelope.Answers = nil
		}
		return true
	}
	w.RestoreDisk(1)
	w.StartSite(1)
	w.RunFor(10 * time.Second)
	require.False(t, w.GetStatus(5, 0).IsLeader)
}

// Only site 1 has the log that the recovering sites 2 and 3 require, and their term is above its own.
func TestOnlyCandidateLearnsTheTermOfRecoveringVoters(t *testing.T) {
	t.Parallel()
	w := newWorldWithVoters(t, 3, 3)
	w.IsolateSites(1)
	proposeCommand(w, 1, 0)
	w.Filter = func(_ uint32, send protocol.Send) bool { return findMessage(send, raftpb.MsgVoteResp) == nil }
	w.RunFor(10 * time.Second)
	require.Greater(t, w.GetStatus(2, 0).Term, w.GetStatus(1, 0).Term)
	restartSites(w, 2, 3)
	w.EndFaults()
}

// The leader sends a voter set to the learners only, and crashes before its own sync.
func TestVoterSetThatOnlyLearnersHoldSetsNoFloor(t *testing.T) {
	t.Parallel()
	w := newWorldWithVoters(t, 6, 3)
	w.Filter = func(_ uint32, send protocol.Send) bool {
		if hasMembershipEntry(send) {
			w.ScheduleEvent(0, func() { w.CrashSite(1) })
		}
		return !hasMembershipEntry(send) || send.SiteID > 3
	}
	w.SetVoters(4, 5, 6)
	w.RunUntil("the crash", 5*time.Second, func() bool { return !w.IsRunning(1) })
	w.RunFor(20 * time.Millisecond)
	restartSites(w, 1, 2, 3)
	w.EndFaults()
}

// Site 1 holds a voter set that the next leader replaced, and its would-be voters hold entries of that
// leader that no voter has.
func TestReplacedVoterSetSetsNoFloor(t *testing.T) {
	t.Parallel()
	w := newWorldWithVoters(t, 6, 3)
	w.SetVoters(4, 5, 6)
	w.Filter = func(_ uint32, send protocol.Send) bool {
		if hasMembershipEntry(send) {
			w.IsolateSites(1)
			w.Filter = nil
			w.ScheduleEvent(0, func() { w.SetVoters(1, 2, 3) })
		}
		return true
	}
	w.RunUntil("the voter set", 5*time.Second, func() bool { return w.Filter == nil })
	w.RunUntil("a commit", 5*time.Second, proposeCommand(w, 2, 0))
	w.RunFor(3 * time.Second)
	require.Equal(t, []uint32{1, 2, 3}, getVoterSites(w, 2))
	leader := protocol.GetSiteID(w.GetStatus(2, 0).LeaderID)
	w.BackUpDisk(leader)
	w.CutLink(leader, 5-leader)
	proposeCommand(w, leader, 0)
	w.RunFor(20 * time.Millisecond)
	w.RestoreDisk(leader)
	restartSites(w, 1, 2, 3)
	w.EndFaults()
}

// Site 1 holds an uncommitted joint set. Its incoming voters, which cannot campaign, hold a later entry.
func TestUncommittedJointSetSetsNoFloor(t *testing.T) {
	t.Parallel()
	w, hasEntry := newWorldWithVoters(t, 6, 3), false
	w.Filter = func(_ uint32, send protocol.Send) bool {
		hasEntry = hasEntry || hasMembershipEntry(send)
		return !hasEntry || send.SiteID != 2 && send.SiteID != 3
	}
	w.SetVoters(4, 5, 6)
	w.RunUntil("the voter set", 5*time.Second, func() bool { return hasEntry })
	w.RunFor(20 * time.Millisecond)
	w.BackUpDisk(1)
	proposeCommand(w, 1, 0)
	w.RunFor(20 * time.Millisecond)
	w.RestoreDisk(1)
	restartSites(w, 1, 2, 3)
	w.EndFaults()
}

// All cores crash just after sites 2 and 3 have been released, and those two stay down.
func TestRestartedVotersDoNotWaitForReleasedOnes(t *testing.T) {
	t.Parallel()
	w := newWorldWithVoters(t, 5, 3)
	w.SetVoters(1, 4, 5)
	w.RunUntil("the new voters", 5*time.Second, func() bool { return slices.Equal(getVoterSites(w, 1), []uint32{1, 4, 5}) })
	w.RunFor(10 * time.Millisecond)
	w.CrashSite(2)
	w.CrashSite(3)
	restartSites(w, 1, 4, 5)
	w.RunUntil("a commit", 10*time.Second, proposeCommand(w, 1, 0))
}

// Site 4 receives the entry that promotes it, and no further message of a leader.
func TestNewVoterLearnsOfItsPromotionFromAnswers(t *testing.T) {
	t.Parallel()
	w, hasEntry := newWorldWithVoters(t, 4, 3), false
	w.Filter = func(_ uint32, send protocol.Send) bool {
		if send.SiteID == 4 && hasEntry {
			send.Envelope.Messages = nil
		}
		hasEntry = hasEntry || send.SiteID == 4 && hasMembershipEntry(send)
		if hasEntry && len(getVoterSites(w, 1)) > 3 {
			return !hasMembershipEntry(send) // the joint configuration stays
		}
		return true
	}
	w.SetVoters(1, 2, 4)
	w.RunUntil("the promotion at site 4", 15*time.Second, func() bool { return slices.Contains(getVoterSites(w, 4), 4) })
	w.Finish()
}

// Site 4 has uncommitted commands at the indexes at which a later leader changed the voters.
func TestAnswersDoNotCommitAReplacedEntry(t *testing.T) {
	t.Parallel()
	w := newWorldWithVoters(t, 5, 3)
	w.IsolateSites(1, 4)
	for range 10 {
		proposeCommand(w, 1, 0)
	}
	w.RunFor(50 * time.Millisecond)
	w.CrashSite(1)
	w.HealLinks()
	w.Filter = func(_ uint32, send protocol.Send) bool {
		if send.SiteID == 4 {
			send.Envelope.Messages = nil
		}
		return true
	}
	w.SetVoters(2, 3, 5)
	w.RunFor(15 * time.Second)
	require.Equal(t, []uint32{2, 3, 5}, getVoterSites(w, 2))
	require.Equal(t, []uint32{1, 2, 3}, getVoterSites(w, 4))
	w.Finish()
}

// A pulling learner skips its syncs. It must make up for them before it acknowledges as a voter.
func TestPromotedLearnerSyncsBeforeItAcknowledges(t *testing.T) {
	t.Parallel()
	simulation.RunSeeds(t, 4, func(t *testing.T, seed uint64) *simulation.World {
		options := makeOptions(5, 3, 2*time.Millisecond)
		options.Seed, options.VoterCount = seed, 3
		w := simulation.NewWorld(t, options)
		w.RunFor(5 * time.Second)
		// A refused relay returns the learner to the leader between two periodic syncs.
		w.RunUntil("a commit", time.Second, proposeCommand(w, 1, indexGroup))
		relayCount := 0
		w.Filter = func(_ uint32, send protocol.Send) bool {
			if relays := send.Envelope.GetRelays(); len(relays) > 0 && send.SiteID == 4 {
				relayCount++
				send.Envelope.Relays = append(relays, &pb.RaftMessage{Group: indexGroup, Type: int32(raftpb.MsgApp), Reject: true})
			}
			return true
		}
		w.RunUntil("a commit", time.Second, proposeCommand(w, 1, indexGroup))
		w.RunUntil("a relay", time.Second, func() bool { return relayCount > 0 })
		w.RunFor(10 * time.Millisecond)
		leader := w.GetStatus(4, indexGroup)
		w.DeliverMessage(protocol.GetSiteID(leader.LeaderID), 4, &pb.RaftMessage{Group: indexGroup, Type: int32(raftpb.MsgApp), Term: leader.Term})
		w.SetVoters(1, 4, 5)
		w.Finish()
		return w
	})
}
