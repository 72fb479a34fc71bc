package simulation

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

// checkPromises requires that the votes, acknowledgements and answers in send are durable and obey
// the restart rule. Breaking either loses an entry only after several further faults, which a
// random schedule rarely has.
func (c *core) checkPromises(send protocol.Send) {
	w, disk := c.world, c.site.disk
	for _, message := range send.Envelope.GetMessages() {
		group, term := message.GetGroup(), message.GetTerm()
		log, isPermitted := disk.logs[group], true
		switch raftpb.MessageType(message.GetType()) {
		case raftpb.MsgVote:
			isPermitted = !c.statuses[group].IsRecovering
		case raftpb.MsgVoteResp:
			isDurable := log.GetTerm() > term || log.GetTerm() == term && protocol.GetSiteID(log.GetVote()) == send.SiteID
			isPermitted = isDurable && term > c.electedTerms[group]
		case raftpb.MsgAppResp:
			// A flushed state can be ahead of a log whose last writes skipped their sync.
			applied := disk.states[group].applied
			storedTerm, storedIndex := max(log.GetTerm(), applied.GetTerm()), max(log.GetLastIndex(), applied.GetIndex())
			isDurable := storedTerm > term || storedTerm == term && storedIndex >= message.GetIndex()
			isPermitted = message.GetIndex() == 0 || isDurable && term >= c.electedTerms[group]
		default:
		}
		if !isPermitted && !message.GetReject() {
			w.Failf("site %d sends {%v} to site %d with the log {%v} on disk; term %d had a leader before its restart",
				c.site.id, message, send.SiteID, log, c.electedTerms[group])
		}
	}
	hasBoot := slices.ContainsFunc(disk.bootTable.GetBoots(), func(boot *pb.CoreBoot) bool {
		return protocol.GetSiteID(boot.GetRaftId()) == send.SiteID && boot.GetNumber() >= send.Envelope.GetReceiverBoot()
	})
	if !hasBoot && slices.ContainsFunc(send.Envelope.GetAnswers(), func(answer *pb.RaftAnswer) bool { return answer.GetRound() == 0 }) {
		w.Failf("site %d answers boot %d of site %d before that is on its disk", c.site.id, send.Envelope.GetReceiverBoot(), send.SiteID)
	}
}
