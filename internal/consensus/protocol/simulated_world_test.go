package protocol_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash"
	"hash/fnv"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/google/btree"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/consensus/protocol"
	"github.com/fedstore/fedstore/internal/kv"
	"github.com/fedstore/fedstore/internal/pb"
)

type event struct {
	at       time.Duration
	sequence uint64
	run      func()
}

type route struct{ from, to uint32 }

// world is a federation in simulated time. Its seed determines everything that happens in it. It
// checks the safety properties at every event.
type world struct {
	t          testing.TB
	logger     *slog.Logger
	random     *rand.Rand
	now        time.Duration
	events     *btree.BTreeG[event]
	eventCount uint64
	// trace hashes every envelope with its time.
	trace hash.Hash64

	groupCount int
	sites      []*site
	directory  *pb.Directory

	// getDelay returns a one-way delay.
	getDelay func(from, to uint32) time.Duration
	cuts     map[route]bool
	// filter, if set, sees every envelope and drops it by returning false.
	filter func(from uint32, send protocol.Send) bool
	// faultRate is the probability of each of: loss, duplication, a long delay, a slow disk.
	faultRate float64
	arrivals  map[[3]uint32]time.Duration // the last on each lane, which keeps lanes in order

	appliedEntries map[entryKey]*raftpb.Entry
	leaders        map[entryKey]uint64 // by group and term
	commitIndexes  []uint64
	// acknowledged has the command of every successful proposal.
	acknowledged                              map[entryKey][]byte
	commandCount, installCount, envelopeCount int
}

// newWorld returns siteCount running sites whose first voterCount vote in every group.
func newWorld(t testing.TB, seed uint64, siteCount, voterCount, groupCount int, getDelay func(from, to uint32) time.Duration) *world {
	w := &world{
		t: t, logger: slog.New(slog.DiscardHandler), random: rand.New(rand.NewPCG(seed, 0)), now: time.Second, trace: fnv.New64(),
		events:     btree.NewG(16, func(a, b event) bool { return a.at < b.at || a.at == b.at && a.sequence < b.sequence }),
		groupCount: groupCount, directory: &pb.Directory{Version: 1}, getDelay: getDelay, cuts: map[route]bool{}, arrivals: map[[3]uint32]time.Duration{},
		appliedEntries: map[entryKey]*raftpb.Entry{}, leaders: map[entryKey]uint64{}, commitIndexes: make([]uint64, groupCount), acknowledged: map[entryKey][]byte{},
	}
	if os.Getenv("FEDSTORE_SIMULATION_LOG") != "" {
		w.logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Duration("time", w.now)
			}
			return attribute
		}}))
	}
	for id := uint32(1); int(id) <= siteCount; id++ {
		w.sites = append(w.sites, &site{id: id, disk: newDisk(groupCount)})
		w.directory.Sites = append(w.directory.Sites, &pb.Site{Name: fmt.Sprint(id), Id: id})
		if int(id) <= voterCount {
			w.directory.Voters = append(w.directory.Voters, fmt.Sprint(id))
		}
	}
	first := w.sites[0].disk
	first.raftID = protocol.MakeRaftID(1, 1)
	for group := range first.states {
		first.states[group].applied = protocol.MakeInitialState(first.raftID, 0)
	}
	for _, s := range w.sites {
		w.startCore(s)
	}
	w.runUntil("the initial membership", time.Minute, w.hasConverged)
	return w
}

func makeFixedDelay(roundTrip time.Duration) func(_, _ uint32) time.Duration {
	return func(_, _ uint32) time.Duration { return roundTrip / 2 }
}

func (w *world) getSite(id uint32) *site    { return w.sites[id-1] }
func (w *world) isCut(from, to uint32) bool { return w.cuts[route{from, to}] }
func (w *world) drawFault() bool            { return w.random.Float64() < w.faultRate }
func (w *world) drawSite() *site            { return w.sites[w.random.IntN(len(w.sites))] }
func (w *world) drawGroup() uint32          { return uint32(w.random.IntN(w.groupCount)) }
func (w *world) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit)))
}

func (w *world) drawDiskDelay() time.Duration {
	if w.drawFault() {
		return 400 * time.Millisecond
	}
	return 4 * time.Millisecond
}

func (w *world) scheduleEvent(at time.Duration, run func()) {
	w.eventCount++
	w.events.ReplaceOrInsert(event{at, w.eventCount, run})
}

func (w *world) runFor(duration time.Duration) {
	end := w.now + duration
	for next, found := w.events.Min(); found && next.at <= end; next, found = w.events.Min() {
		w.events.DeleteMin()
		w.now = next.at
		next.run()
	}
	w.now = end
}

// runUntil returns the simulated time that it took for condition to hold.
func (w *world) runUntil(description string, timeout time.Duration, condition func() bool) time.Duration {
	w.t.Helper()
	start := w.now
	for !condition() {
		if w.now-start >= timeout {
			w.t.Fatalf("waited %v for %s; voters should be %v; statuses:\n%s", timeout, description, w.directory.GetVoters(), w.describeStatuses())
		}
		w.runFor(5 * time.Millisecond)
	}
	return w.now - start
}

func (w *world) describeStatuses() (text string) {
	for _, s := range w.sites {
		for group := 0; s.core != nil && group < w.groupCount; group++ {
			text += fmt.Sprintf("%d applied=%d %+v\n", s.disk.raftID, s.core.states[group].applied.GetIndex(), s.core.statuses[group])
		}
	}
	return text
}

func (w *world) sendEnvelope(from uint32, send protocol.Send) {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(send.Envelope)
	require.NoError(w.t, err)
	w.trace.Write(binary.BigEndian.AppendUint64(data, uint64(w.now)))
	w.envelopeCount++
	if w.isCut(from, send.SiteID) || w.drawFault() || w.filter != nil && !w.filter(from, send) {
		return
	}
	lane := [3]uint32{from, send.SiteID, uint32(send.Lane)}
	w.arrivals[lane] = max(w.arrivals[lane], w.now+w.getDelay(from, send.SiteID))
	at := w.arrivals[lane]
	if w.drawFault() {
		w.deliverEnvelope(at+w.drawDuration(5*time.Second), from, send.SiteID, data)
	}
	if w.drawFault() {
		at += w.drawDuration(2 * time.Second)
	}
	w.deliverEnvelope(at, from, send.SiteID, data)
}

// deliverEnvelope delivers to whichever boot of the receiver runs at that time.
func (w *world) deliverEnvelope(at time.Duration, from, to uint32, data []byte) {
	w.scheduleEvent(at, func() {
		if c := w.getSite(to).core; c != nil {
			envelope := &pb.RaftEnvelope{}
			require.NoError(w.t, proto.Unmarshal(data, envelope))
			c.scheduleEvent(w.now, func() { c.replica.Receive(from, envelope) })
		}
	})
}

// isolateSites cuts the links between ids and all other sites.
func (w *world) isolateSites(ids ...uint32) {
	for _, id := range ids {
		for _, other := range w.sites {
			if !slices.Contains(ids, other.id) {
				w.cuts[route{id, other.id}], w.cuts[route{other.id, id}] = true, true
			}
		}
	}
}

// setVoters publishes a directory, which reaches each core within a second.
func (w *world) setVoters(ids ...uint32) {
	w.directory = proto.CloneOf(w.directory)
	w.directory.Version++
	w.directory.Voters = nil
	for _, id := range ids {
		w.directory.Voters = append(w.directory.Voters, fmt.Sprint(id))
	}
	for _, s := range w.sites {
		if c := s.core; c != nil {
			c.scheduleEvent(w.now+w.drawDuration(time.Second), func() { c.replica.SetDirectory(w.directory) })
		}
	}
}

// proposeCommand proposes a unique command at c, and returns whether it has succeeded so far.
func (w *world) proposeCommand(c *core, group uint32) (isAcknowledged func() bool) {
	var result *pb.RaftResult
	c.scheduleEvent(w.now, func() {
		w.commandCount++
		command := binary.BigEndian.AppendUint64([]byte{byte(c.site.id)}, uint64(w.commandCount))
		sequence := c.replica.Propose(protocol.Proposal{Group: group, Body: command, Handle: func(completed *pb.RaftResult) {
			if completed.GetFailure() == nil {
				require.Equal(w.t, command, completed.GetValue())
				w.acknowledged[entryKey{group, completed.GetIndex()}], result = command, completed
			}
		}})
		if w.drawFault() {
			c.scheduleEvent(w.now+w.drawDuration(time.Second), func() { c.replica.CancelProposal(group, sequence) })
		}
	})
	return func() bool { return result != nil }
}

func (w *world) checkStatus(c *core, status protocol.Status) {
	w.commitIndexes[status.Group] = max(w.commitIndexes[status.Group], status.CommitIndex)
	if key := (entryKey{status.Group, status.Term}); status.IsLeader {
		if leaderID, found := w.leaders[key]; found && leaderID != c.site.disk.raftID {
			w.t.Fatalf("group %d has leaders %x and %x in term %d", status.Group, leaderID, c.site.disk.raftID, status.Term)
		}
		w.leaders[key] = c.site.disk.raftID
	}
}

func (w *world) checkApplied(task protocol.ApplyTask) {
	for _, entry := range task.Entries {
		key := entryKey{task.Group, entry.GetIndex()}
		if expected := w.appliedEntries[key]; expected != nil && (expected.GetTerm() != entry.GetTerm() || !bytes.Equal(expected.GetData(), entry.GetData())) {
			w.t.Fatalf("at %v, group %d applies %v where it applied %v", w.now, task.Group, entry, expected)
		}
		w.appliedEntries[key] = entry
	}
}

// hasConverged reports whether every site runs, has recovered, and has applied the directory's membership.
func (w *world) hasConverged() bool {
	var voters, learners []uint64
	for _, s := range w.sites {
		if s.core == nil {
			return false
		} else if slices.Contains(w.directory.GetVoters(), fmt.Sprint(s.id)) {
			voters = append(voters, s.disk.raftID)
		} else {
			learners = append(learners, s.disk.raftID)
		}
	}
	for _, s := range w.sites {
		for _, status := range s.core.statuses {
			set := status.Membership.GetVoterSet()
			if status.IsRecovering || status.LeaderID == 0 || len(set.GetOutgoingVoters()) > 0 ||
				!slices.Equal(set.GetVoters(), voters) || !slices.Equal(status.Membership.GetLearners(), learners) {
				return false
			}
		}
	}
	return true
}

// checkFinalStates ends all faults and requires that every site can write and read, and that all
// hold the same commands: every acknowledged one, none twice, and each site's in its order.
func (w *world) checkFinalStates() {
	w.t.Helper()
	w.faultRate, w.filter = 0, nil
	clear(w.cuts)
	for _, s := range w.sites {
		if s.core == nil {
			w.startCore(s)
		}
	}
	w.runUntil("convergence", time.Minute, w.hasConverged)
	for group := range uint32(w.groupCount) {
		for _, s := range w.sites {
			isRead := false
			w.runUntil("a proposal", time.Minute, w.proposeCommand(s.core, group))
			s.core.startRead(group, func(err error) { isRead = err == nil })
			w.runUntil("a read", 10*time.Second, func() bool { return isRead })
		}
		w.runUntil("equal applied indexes", 10*time.Second, func() bool {
			return !slices.ContainsFunc(w.sites, func(s *site) bool { return s.core.states[group].applied.GetIndex() != w.commitIndexes[group] })
		})
		expected := w.readCommands(w.sites[0], group)
		for _, s := range w.sites[1:] {
			require.Equal(w.t, expected, w.readCommands(s, group))
		}
		for key, command := range w.acknowledged {
			if key.group == group {
				require.Equal(w.t, command, expected[key.index], "acknowledged command at index %d", key.index)
			}
		}
	}
}

func (w *world) readCommands(s *site, group uint32) map[uint64][]byte {
	commands, lastCommands := map[uint64][]byte{}, map[byte][]byte{}
	require.NoError(w.t, kv.ScanRange(s.core.states[group].machine, nil, nil, func(key, command []byte) error {
		if bytes.Compare(command, lastCommands[command[0]]) <= 0 {
			return fmt.Errorf("command %x follows %x", command, lastCommands[command[0]])
		}
		commands[binary.BigEndian.Uint64(key)], lastCommands[command[0]] = command, command
		return nil
	}))
	return commands
}
