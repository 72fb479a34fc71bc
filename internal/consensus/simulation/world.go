// Package simulation runs the consensus protocol and real state machines in simulated time, on one
// goroutine, for tests. The seed determines every event, so a failing seed replays exactly; set
// FEDSTORE_SIMULATION_LOG=1 to see the replicas' logs.
//
// The network loses, duplicates, delays and reorders. A crash loses unsynced log writes and
// unflushed state. Disks go back to old copies or are emptied. At every event the world requires
// that a term has one leader, that replicas apply the same entries with the same results, that a
// command runs once and in its proposer's order, that no read is stale, and that votes and
// acknowledgements are durable and obey the restart rule.
//
//	world := simulation.NewWorld(t, simulation.Options{Seed: seed, SiteCount: 7, Machines: machines})
//	world.FaultRate = 0.01
//	for range 500 {
//		world.Propose(world.DrawSite(), group, nil, command, func(result *pb.RaftResult, err error) { ... })
//		world.InjectFault() // now and then
//		world.RunFor(20 * time.Millisecond)
//	}
//	world.Finish()
package simulation

import (
	"cmp"
	"container/heap"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

// startUnixTime is the Unix time at which a world begins.
const startUnixTime = 1_800_000_000 * time.Second

// Options describes a world. Sites have the IDs 1 to SiteCount.
type Options struct {
	Seed      uint64
	SiteCount int
	// VoterCount is the number of initial voters, from site 1; the default is up to 7.
	VoterCount int
	// Machines is indexed by group.
	Machines []kv.ApplyFunc
	// RetainedLogBytes is so small by default that a replica which misses 30 commands needs a snapshot.
	RetainedLogBytes uint64
	// ReconnectDelay is that of protocol.Options.
	ReconnectDelay time.Duration
	// FederationVersion is that of the site registry; the default is version.Supported.
	FederationVersion uint32
	// GetDelay returns a one-way delay; the default is 20 ms.
	GetDelay func(from, to uint32) time.Duration
}

// World is a federation of cores. It is not safe for concurrent use.
type World struct {
	// Random is the only source of randomness that a deterministic test may use.
	Random *rand.Rand
	// FaultRate is the probability, per message or disk operation, of each of: loss, duplication, a
	// delay of seconds, a slow disk, and a cancelled proposal.
	FaultRate float64
	// SyncDelay is added to each log write. Writes that overlap share it, as in a group commit.
	SyncDelay time.Duration
	// StepsClocks lets InjectFault move the clock of one site by years.
	StepsClocks bool
	// AllowsForks ends the checks that hold only while at most one disk is old.
	AllowsForks bool
	// Filter, if set, sees every envelope and drops it by returning false.
	Filter func(from uint32, send protocol.Send) bool
	// CheckState, if set, is called once for each command, with the state right after it.
	CheckState func(group uint32, entry kv.LogEntry, state *kv.Memory)
	// Counts has the number of operations and faults by kind. Tests may add their own.
	Counts map[string]int

	t          testing.TB
	options    Options
	logger     *slog.Logger
	now        time.Duration
	events     eventQueue
	eventCount uint64
	sites      []*site
	registry   *pb.SiteRegistry
	network    network
	history    history
	// damaged is the site whose disk was replaced by an old or empty one, until it has caught up.
	damaged *site
	// wrongClockSiteID is the site whose clock InjectFault steps, or 0.
	wrongClockSiteID uint32
}

// NewWorld returns a running federation whose membership has converged.
func NewWorld(t testing.TB, options Options) *World {
	t.Helper()
	options.VoterCount = cmp.Or(options.VoterCount, min(options.SiteCount, 7))
	options.RetainedLogBytes = cmp.Or(options.RetainedLogBytes, 4<<10)
	if options.GetDelay == nil {
		options.GetDelay = func(_, _ uint32) time.Duration { return 20 * time.Millisecond }
	}
	w := &World{
		Random: rand.New(rand.NewPCG(options.Seed, 0)), Counts: map[string]int{}, t: t, options: options,
		logger: slog.New(slog.DiscardHandler), now: time.Second,
		registry: &pb.SiteRegistry{Version: 1, FederationVersion: cmp.Or(options.FederationVersion, version.Supported)},
		network:  network{cuts: map[route]bool{}, arrivals: map[laneRoute]time.Duration{}, uplinks: map[uint32]*uplink{}},
		history:  newHistory(len(options.Machines)),
	}
	if os.Getenv("FEDSTORE_SIMULATION_LOG") != "" {
		w.logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Duration("time", w.now)
			}
			return attribute
		}}))
	}
	for id := uint32(1); int(id) <= options.SiteCount; id++ {
		w.sites = append(w.sites, &site{id: id, disk: newDisk(len(options.Machines))})
		w.registry.Sites = append(w.registry.Sites, &pb.Site{Name: formatSite(id), Id: id})
		if int(id) <= options.VoterCount {
			w.registry.Voters = append(w.registry.Voters, formatSite(id))
		}
	}
	first := w.sites[0].disk
	first.raftID = protocol.MakeRaftID(1, 1)
	for group := range first.states {
		first.states[group].applied = protocol.MakeInitialState(first.raftID, int64(startUnixTime))
	}
	w.BackUpDisk(1)
	for _, s := range w.sites {
		w.RunFor(w.DrawDuration(protocol.TickInterval))
		w.StartSite(s.id)
	}
	w.RunUntil("the initial membership", time.Minute, w.HasConverged)
	clear(w.Counts)
	return w
}

func formatSite(id uint32) string { return strconv.Itoa(int(id)) }

func (w *World) getSite(id uint32) *site { return w.sites[id-1] }

// GetTime returns the simulated time since the world began.
func (w *World) GetTime() time.Duration { return w.now }

// GetUnixNanos returns a site's clock, which InjectFault moves.
func (w *World) GetUnixNanos(siteID uint32) int64 {
	return int64(startUnixTime + w.now + w.getSite(siteID).clockOffset)
}

// DrawSite returns a random site ID.
func (w *World) DrawSite() uint32 { return 1 + w.Random.Uint32N(uint32(len(w.sites))) }

// DrawGroup returns a random group.
func (w *World) DrawGroup() uint32 { return w.Random.Uint32N(uint32(len(w.options.Machines))) }

// DrawDuration returns a random duration below limit.
func (w *World) DrawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.Random.Int64N(int64(limit)))
}

// drawFault reports, with probability FaultRate, that a fault of kind happens, and counts it.
func (w *World) drawFault(kind string) bool {
	if w.FaultRate == 0 || w.Random.Float64() >= w.FaultRate {
		return false
	}
	w.Counts[kind]++
	return true
}

// Failf ends the test with the seed and the time.
func (w *World) Failf(format string, arguments ...any) {
	w.t.Helper()
	w.t.Fatalf("seed %d at %v: %s", w.options.Seed, w.now, fmt.Sprintf(format, arguments...))
}

type event struct {
	at       time.Duration
	sequence uint64
	run      func()
}

// eventQueue implements heap.Interface.
type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(*event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].sequence < q[j].sequence
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// ScheduleEvent calls run after delay. Events with the same time run in the order of scheduling.
func (w *World) ScheduleEvent(delay time.Duration, run func()) {
	w.eventCount++
	heap.Push(&w.events, &event{w.now + delay, w.eventCount, run})
}

// RunFor advances the time. It must not be called from an event.
func (w *World) RunFor(duration time.Duration) {
	end := w.now + duration
	for len(w.events) > 0 && w.events[0].at <= end {
		next := heap.Pop(&w.events).(*event)
		w.now = next.at
		next.run()
	}
	w.now = end
}

// RunUntil advances the time until condition holds, and returns how long that took.
func (w *World) RunUntil(description string, timeout time.Duration, condition func() bool) time.Duration {
	w.t.Helper()
	start := w.now
	for !condition() {
		if w.now-start >= timeout {
			w.Failf("waited %v for %s; the voters should be %v; statuses:\n%s", timeout, description, w.registry.GetVoters(), w.describeStatuses())
		}
		w.RunFor(5 * time.Millisecond)
	}
	return w.now - start
}

func (w *World) describeStatuses() (text string) {
	for _, s := range w.sites {
		for group := 0; s.core != nil && group < len(w.options.Machines); group++ {
			text += fmt.Sprintf("site %d (%d) applied=%d %+v\n", s.id, s.disk.raftID, s.core.states[group].applied.GetIndex(), s.core.statuses[group])
		}
	}
	return text
}
