package protocol

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// A restore from a backup starts a new history. Its terms lie above those of every earlier one, and
// their upper bits name it. Replicas of different histories ignore each other, so that a restore at
// one site cannot overwrite what the others still hold.
const lineageShift = 32

// restoredIndexesPerSecond keeps the indexes of a restored history above those of every earlier
// one, which had fewer entries than this per second, and below 2^53 for 270 years.
const restoredIndexesPerSecond = 1 << 20

var restoreEpoch = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)

func toLineage(term uint64) uint64 { return 1 + term>>lineageShift }

// getLineage returns the history that this replica belongs to, or 0 while it has no state.
func (r *Replica) getLineage() uint64 {
	for _, g := range r.groups {
		if g.log.lastIndex != 0 {
			return toLineage(g.log.getLastPosition().term)
		}
	}
	return 0
}

func (r *Replica) sharesLineage(p *peer, lineage uint64) bool {
	own := r.getLineage()
	isOther := own != 0 && lineage != 0 && own != lineage
	if isOther && !p.hasOtherLineage {
		r.options.Logger.Error("ignoring a core because only one of us follows the last `core restore`; the site with the older history must run `core reset`",
			"site_id", p.siteID, "is_own_history_older", own < lineage)
	}
	p.hasOtherLineage = isOther
	return !isOther
}

// MakeRestoredState returns the first state of a new history that continues backup at time now,
// with raftID as the only voter.
func MakeRestoredState(backup *pb.RaftAppliedState, raftID uint64, now time.Time) *pb.RaftAppliedState {
	seconds := uint64(max(now.Sub(restoreEpoch), 0) / time.Second)
	state := proto.CloneOf(backup)
	state.Index = max(seconds*restoredIndexesPerSecond, backup.GetIndex()+1<<40)
	state.Term = max(seconds, backup.GetTerm()>>lineageShift+1) << lineageShift
	state.TimeNs, state.Sessions = max(backup.GetTimeNs(), now.UnixNano()), nil
	state.Membership = &pb.RaftMembership{VoterSet: &pb.RaftVoterSet{Index: state.GetIndex(), Term: state.GetTerm(), Voters: []uint64{raftID}}}
	return state
}
