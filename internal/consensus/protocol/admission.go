package protocol

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// A command waits for all earlier entries to be replicated and applied. The leader of the durability group therefore
// keeps bulk commands out of its log until it can apply them soon. Other sites' small commands overtake them.
const (
	// minBulkCommandBytes exceeds the commit of a stripe with a few files.
	minBulkCommandBytes = 16 << 10
	// soleSiteWindowBytes holds the entries of two full stripes, so that one job does not wait for the window to grow.
	soleSiteWindowBytes = 1 << 20
	// The window has the applied bytes of windowLatencyCount times a commit's latency, within these bounds. So it grows
	// until the link or Apply is the limit.
	windowLatencyCount                       = 3
	minWindowHeartbeats, maxWindowHeartbeats = 2, 20
	// backlogTicks is how long learners keep pulling after commands last waited for the leader's link.
	backlogTicks = 5 * pingTicks
	// They also pull once their entries have taken maxLearnerLinkPercent of that link for loadedHeartbeats. The leader's
	// site would otherwise finish its own uploads last. An undeclared link counts as defaultLinkBytesPerSecond.
	maxLearnerLinkPercent     = 2
	loadedHeartbeats          = 8
	defaultLinkBytesPerSecond = 125_000_000
)

// admission is a leader's queue of commands, within one term.
type admission struct {
	// queues has the commands of each site in order of arrival, and the sites in the order of their turns. None is empty.
	queues [][]*pb.RaftCommand
	// lastSiteID proposed the last bulk command that was admitted.
	lastSiteID uint32
	// appliedBytes has the bulk entries that were applied in each of the last heartbeats, the current one first.
	appliedBytes [maxWindowHeartbeats]int
	// backloggedHeartbeats counts the successive heartbeats at which commands waited for replication.
	backloggedHeartbeats int
	backloggedUntilTick  uint64
	// loadedHeartbeats counts those at which the learners' entries exceeded their part of the link.
	loadedHeartbeats int
}

func isBulkCommand(command *pb.RaftCommand) bool {
	return len(command.GetBody()) >= minBulkCommandBytes
}

func getBulkBytes(entries []*raftpb.Entry) (sizeBytes int) {
	for _, entry := range entries {
		if size := len(entry.GetData()); size >= minBulkCommandBytes {
			sizeBytes += size
		}
	}
	return sizeBytes
}

// holdCommand returns false if command needs no admission. The commands of one site must stay in order.
func (g *group) holdCommand(command *pb.RaftCommand) bool {
	state := &g.leadership.admission
	index := slices.IndexFunc(state.queues, func(queue []*pb.RaftCommand) bool { return queue[0].GetSiteId() == command.GetSiteId() })
	switch {
	case index >= 0:
		state.queues[index] = append(state.queues[index], command)
	case GetLane(g.id) == DurabilityLane && isBulkCommand(command):
		state.queues = append(state.queues, []*pb.RaftCommand{command})
	default:
		return false
	}
	g.isDirty = true
	return true
}

// admitCommands gives the sites turns while the window has room. A turn is one bulk command and the small ones after it.
func (g *group) admitCommands() {
	state := &g.leadership.admission
	for len(state.queues) > 0 && g.hasRoom(state.queues[0][0]) {
		queue := state.queues[0]
		state.lastSiteID = queue[0].GetSiteId()
		count := 1
		for count < len(queue) && !isBulkCommand(queue[count]) {
			count++
		}
		for _, command := range queue[:count] {
			g.stampCommand(command) // It succeeded on arrival, and a peer's clock stays known.
			g.queueCommand(command)
		}
		clear(queue[:count])
		if state.queues = slices.Delete(state.queues, 0, 1); count < len(queue) {
			state.queues = append(state.queues, queue[count:])
		}
	}
}

// getBacklogBytes returns the size of the admitted bulk commands after previousIndex.
func (g *group) getBacklogBytes(previousIndex uint64) int {
	return getBulkBytes(g.log.getCachedEntries(previousIndex)) + getBulkBytes(g.proposals.unappended)
}

// getWindowHeartbeats estimates a commit's latency without the time for its transmission, which grows with the window.
func (r *Replica) getWindowHeartbeats() int {
	latency := r.findMajorityRoundTrip(func(p *peer) time.Duration { return p.roundTrip }) + r.syncDuration
	return min(max(int(windowLatencyCount*latency/(heartbeatTicks*TickInterval))+1, minWindowHeartbeats), maxWindowHeartbeats)
}

func (g *group) hasRoom(command *pb.RaftCommand) bool {
	state := &g.leadership.admission
	backlogBytes := g.getBacklogBytes(g.applied.GetIndex())
	windowBytes := 0
	for _, sizeBytes := range state.appliedBytes[:g.replica.getWindowHeartbeats()] {
		windowBytes += sizeBytes
	}
	isSoleSite := len(state.queues) == 1 && state.lastSiteID == command.GetSiteId()
	return backlogBytes == 0 || isSoleSite && backlogBytes < soleSiteWindowBytes || backlogBytes+len(command.GetBody()) <= windowBytes
}

// tickAdmission runs at each heartbeat of a leader.
func (g *group) tickAdmission() {
	state := &g.leadership.admission
	copy(state.appliedBytes[1:], state.appliedBytes[:])
	state.appliedBytes[0] = 0
	state.backloggedHeartbeats++
	if len(state.queues) == 0 || g.getBacklogBytes(g.applied.GetIndex()) > g.getBacklogBytes(g.log.commit) {
		state.backloggedHeartbeats = 0 // Nothing waits, or it waits for Apply.
	}
	state.loadedHeartbeats++
	learnerBytesPerSecond := g.averageAppendedBytes * len(g.applied.GetMembership().GetLearners()) * (pingTicks / heartbeatTicks)
	if uint64(learnerBytesPerSecond) < cmp.Or(g.replica.linkBytesPerSecond, defaultLinkBytesPerSecond)/100*maxLearnerLinkPercent {
		state.loadedHeartbeats = 0
	}
	if state.backloggedHeartbeats >= congestedHeartbeats || state.loadedHeartbeats >= loadedHeartbeats && GetLane(g.id) == DurabilityLane {
		state.backloggedUntilTick = g.replica.tickCount + backlogTicks
	}
}
