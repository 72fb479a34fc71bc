package protocol_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of TestRandomFaults")
	seedCount = flag.Uint64("seed-count", 24, "number of seeds of TestRandomFaults")
)

// minVotersForWipe is the least number of voters at which one can restart while another's disk is
// gone. With three, the restart rule waits for TrustDisk.
const minVotersForWipe = 4

// faultInjector draws the faults that the protocol promises to tolerate.
type faultInjector struct {
	*world
	backups map[uint32]*disk
	// damaged is the site whose disk was replaced by an old or empty one, until it has caught up.
	damaged *site
}

func (f *faultInjector) crashSite(s *site) {
	if s.core == nil {
		return
	}
	s.core = nil
	if f.random.IntN(4) == 0 {
		s.clockOffset = f.drawDuration(20*time.Minute) - 10*time.Minute
	}
	downtime := []time.Duration{5 * time.Millisecond, 300 * time.Millisecond, 6 * time.Second}[f.random.IntN(3)]
	f.scheduleEvent(f.now+f.drawDuration(downtime), func() {
		if s.core == nil {
			f.startCore(s)
		}
	})
}

// isRepaired reports whether the damaged site has recovered on disk, and is the only Raft ID of
// its site in any membership.
func (f *faultInjector) isRepaired() bool {
	if f.damaged != nil && f.hasConverged() && f.damaged.core.unwrittenCount == 0 {
		f.damaged = nil
	}
	return f.damaged == nil
}

func (f *faultInjector) drawVictim() *site {
	if s := f.drawSite(); s.core != nil && f.random.IntN(2) == 0 {
		if leaderID := s.core.statuses[f.drawGroup()].LeaderID; leaderID != 0 {
			return f.getSite(uint32(leaderID >> 32))
		}
	}
	return f.drawSite()
}

func (f *faultInjector) injectFault() {
	s := f.drawVictim()
	switch kind := f.random.IntN(16); {
	case kind < 2:
		f.crashSite(s)
	case kind == 2 && f.random.IntN(4) == 0:
		for _, s := range f.sites {
			f.crashSite(s)
		}
	case kind == 3 && s.core != nil && s.core.pausedUntil <= f.now:
		s.core.pausedUntil = f.now + f.drawDuration(4*time.Second)
	case kind == 4:
		f.isolateSites(s.id, f.drawSite().id, f.drawSite().id)
	case kind == 5:
		for range len(f.sites) * 2 {
			f.cuts[route{f.drawSite().id, f.drawSite().id}] = true
		}
	case kind >= 6 && kind < 10:
		clear(f.cuts)
	case kind == 10:
		var voters []uint32
		for _, i := range f.random.Perm(len(f.sites))[:3+f.random.IntN(min(len(f.sites), 7)-2)] {
			voters = append(voters, f.sites[i].id)
		}
		if len(voters) >= minVotersForWipe || f.isRepaired() {
			f.setVoters(voters...)
		}
	case kind == 11:
		for _, s := range f.sites {
			if f.random.IntN(2) == 0 && s != f.damaged {
				f.backups[s.id] = s.disk.clone()
			}
		}
	case kind >= 12 && kind < 15 && f.backups[s.id] != nil && f.isRepaired():
		f.crashSite(s)
		s.disk, f.damaged = f.backups[s.id].clone(), s
	case kind == 15 && f.isRepaired() && f.hasConverged() && len(f.directory.GetVoters()) >= minVotersForWipe:
		f.crashSite(s)
		s.disk, f.damaged = newDisk(f.groupCount), s
		delete(f.backups, s.id)
	}
}

// runRandomFaults runs a minute of proposals and reads under faults, then requires convergence.
func runRandomFaults(t *testing.T, seed uint64) *world {
	siteCount := 3 + int(seed%7)
	roundTrip := []time.Duration{2, 40, 150}[seed/7%3] * time.Millisecond
	w := newWorld(t, seed, siteCount, min(siteCount, 7), 2, func(from, to uint32) time.Duration {
		return roundTrip / 2 * time.Duration(1+(from*to+uint32(seed))%4) / 4
	})
	w.faultRate = []float64{0, 0.002, 0.03}[seed/21%3]
	injector := &faultInjector{world: w, backups: map[uint32]*disk{}}
	faultInterval := 10 + w.random.IntN(80)
	for range 3000 {
		if w.random.IntN(faultInterval) == 0 {
			injector.injectFault()
		}
		injector.isRepaired()
		if c := w.drawSite().core; c != nil && w.random.IntN(2) == 0 {
			w.proposeCommand(c, w.drawGroup())
		} else if c != nil {
			c.startRead(w.drawGroup(), func(error) {})
		}
		w.runFor(w.drawDuration(40 * time.Millisecond))
	}
	w.checkFinalStates()
	return w
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for i := range *seedCount {
		// The step visits every site count, round trip and fault rate within a few seeds.
		seed := (*firstSeed + i) * 8
		t.Run(fmt.Sprintf("seed=%d", *firstSeed+i), func(t *testing.T) {
			t.Parallel()
			w := runRandomFaults(t, seed)
			t.Logf("%d of %d commands acknowledged, %d terms, %d snapshots", len(w.acknowledged), w.commandCount, len(w.leaders), w.installCount)
		})
	}
}

func TestSeedDeterminesEveryEnvelope(t *testing.T) {
	t.Parallel()
	require.Equal(t, runRandomFaults(t, 44).trace.Sum64(), runRandomFaults(t, 44).trace.Sum64())
}

func getLeaderCounts(w *world) []int {
	counts := make([]int, len(w.sites))
	for i, s := range w.sites {
		for group := 0; s.core != nil && group < w.groupCount; group++ {
			if s.core.statuses[group].IsLeader {
				counts[i]++
			}
		}
	}
	return counts
}

func TestWritesResumeWithinThreeSecondsOfASilentCut(t *testing.T) {
	t.Parallel()
	var durations []time.Duration
	for seed := range min(*seedCount/4, 100) {
		w := newWorld(t, seed, 14, 7, 10, makeFixedDelay(150*time.Millisecond))
		w.runFor(10*time.Second + w.drawDuration(time.Second))
		counts := getLeaderCounts(w)
		busiest := uint32(slices.Index(counts, slices.Max(counts)) + 1)
		client := w.getSite(14).core
		for range 20 { // so that the followers' logs differ at the cut
			w.proposeCommand(w.getSite(busiest).core, w.drawGroup())
			w.runFor(5 * time.Millisecond)
		}
		w.isolateSites(busiest)
		w.isolateSites(busiest%7 + 1)
		var proposals []func() bool
		for group := range uint32(w.groupCount) {
			proposals = append(proposals, w.proposeCommand(client, group))
		}
		durations = append(durations, w.runUntil("a write to every group", 3*time.Second, func() bool {
			return !slices.ContainsFunc(proposals, func(isAcknowledged func() bool) bool { return !isAcknowledged() })
		}))
	}
	slices.Sort(durations)
	t.Logf("median %v, maximum %v", durations[len(durations)/2], durations[len(durations)-1])
}

func TestLeadersSpreadOverWellConnectedVotersAndStay(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 14, 7, 10, func(from, to uint32) time.Duration {
		if from <= 2 || to <= 2 {
			return 75 * time.Millisecond
		}
		return 10 * time.Millisecond
	})
	w.runFor(20 * time.Second)
	require.Equal(t, []int{0, 0, 2, 2, 2, 2, 2}, getLeaderCounts(w)[:7])
	termCount, envelopeCount := len(w.leaders), w.envelopeCount
	for range 20 { // a busy machine: pauses shorter than the election timeout
		w.drawSite().core.pausedUntil = w.now + 600*time.Millisecond
		w.runFor(time.Second)
	}
	require.Equal(t, termCount, len(w.leaders))
	t.Logf("%d envelopes per second while idle", (w.envelopeCount-envelopeCount)/20)
}

func TestReadTakesOneRoundTripAtEveryReplica(t *testing.T) {
	t.Parallel()
	const roundTrip = 100 * time.Millisecond
	w := newWorld(t, 1, 9, 7, 1, makeFixedDelay(roundTrip))
	for _, s := range w.sites {
		for range 30 { // uncommitted entries are in every log
			w.proposeCommand(w.drawSite().core, 0)
			w.runFor(10 * time.Millisecond)
		}
		isRead := false
		s.core.startRead(0, func(err error) { isRead = err == nil })
		w.runUntil("a read", roundTrip+10*time.Millisecond, func() bool { return isRead })
	}
}

func TestIsolatedLeaderCannotRead(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 5, 5, 1, makeFixedDelay(20*time.Millisecond))
	require.True(t, w.sites[0].core.statuses[0].IsLeader)
	w.isolateSites(1, 2)
	cutAt := w.now
	var readErr error
	w.sites[0].core.startRead(0, func(err error) { readErr = err })
	w.runUntil("a failed read", 3*time.Second, func() bool { return readErr != nil })
	require.LessOrEqual(t, w.sites[0].core.statuses[0].ConfirmedAt, cutAt)
	w.checkFinalStates()
}
