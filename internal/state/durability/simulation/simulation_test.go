package simulation

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/version"
	raftsimulation "github.com/fedstore/fedstore/internal/consensus/simulation"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

// The flags -first-seed and -seed-count select the schedules on Raft.
var (
	firstSeed = flag.Uint64("lossy-first-seed", 1, "first seed of the schedules on the lossy log")
	seedCount = flag.Uint64("lossy-seed-count", 0, "number of schedules on the lossy log; 0 is the default")
)

const (
	faultStepCount       = 1500
	maxRecoveryStepCount = 5000
	checkInterval        = 100
	maxLag               = 12
)

// lossyLog applies commands in any order, late, twice or never, and serves views that lag.
type lossyLog struct {
	random  *rand.Rand
	version uint32
	isLossy bool
	state   *kv.Memory
	views   []View
	queue   []queuedCommand
}

type queuedCommand struct {
	command []byte
	done    func([]byte, uint64, error)
}

func (l *lossyLog) Propose(command []byte, done func([]byte, uint64, error)) {
	l.queue = append(l.queue, queuedCommand{command, done})
}

func (l *lossyLog) GetCurrentView() View { return l.views[len(l.views)-1] }

func (l *lossyLog) GetStaleView() View {
	if !l.isLossy || l.random.IntN(2) == 0 {
		return l.GetCurrentView()
	}
	return l.views[l.random.IntN(len(l.views))]
}

func (l *lossyLog) deliverCommands(timeNanos int64) error {
	queue := l.queue
	l.queue = nil
	l.random.Shuffle(len(queue), func(i, j int) { queue[i], queue[j] = queue[j], queue[i] })
	for _, queued := range queue {
		fate := 99
		if l.isLossy {
			fate = l.random.IntN(100)
		}
		isDelayed, isLost, isDuplicated, isResultLost := fate < 45, fate == 45, fate > 45 && fate < 50, fate == 50
		if isDelayed || isDuplicated {
			l.queue = append(l.queue, queued)
		}
		if isDelayed || isLost {
			continue
		}
		logIndex := l.GetCurrentView().LogIndex + 1
		result, err := durabilitytest.Apply(l.state, kv.LogEntry{Index: logIndex, TimeNanos: timeNanos, Version: l.version, Command: queued.command})
		if errcode.Get(err) == errcode.Other {
			return err
		}
		l.views = append(l.views[max(0, len(l.views)-maxLag):], View{l.state.Clone(), logIndex})
		if !isResultLost && !isDuplicated {
			queued.done(result, logIndex, err)
		}
	}
	return nil
}

func runSchedule(seed uint64, federationVersion uint32) (map[string]int, error) {
	random := rand.New(rand.NewPCG(seed, 0))
	log := &lossyLog{random: random, isLossy: true, state: kv.NewMemory(), views: []View{{Reader: kv.NewMemory()}}}
	newWorkload := NewWorkload
	if federationVersion >= version.V2 {
		log.version, newWorkload = federationVersion, NewBlobWorkload
	}
	workload := newWorkload(log, random)
	for step := 1; ; step++ {
		if err := workload.Step(); err != nil {
			return nil, err
		}
		if err := log.deliverCommands(workload.getTimeNanos()); err != nil {
			return nil, err
		}
		if step%checkInterval != 0 {
			continue
		}
		if err := workload.CheckSafety(); err != nil {
			return nil, fmt.Errorf("step %d: %w", step, err)
		}
		if step == faultStepCount {
			log.isLossy = false
			workload.StopFaults()
		} else if step > faultStepCount {
			if err := workload.CheckConvergence(); err == nil || step == faultStepCount+maxRecoveryStepCount {
				return workload.Counts, err
			}
		}
	}
}

// runSchedules requires that each of expectedKinds happens in some schedule.
func runSchedules(t *testing.T, federationVersion uint32, expectedKinds ...string) {
	var (
		workers sync.WaitGroup
		mutex   sync.Mutex
		started atomic.Uint64
		totals  = map[string]int{}
	)
	scheduleCount := raftsimulation.ChooseSeedCount(*seedCount, 60)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for number := started.Add(1); number <= scheduleCount && !t.Failed(); number = started.Add(1) {
				seed := *firstSeed + number - 1
				counts, err := runSchedule(seed, federationVersion)
				if err != nil {
					t.Errorf("replay with -lossy-first-seed %d -lossy-seed-count 1: %v", seed, err)
				}
				mutex.Lock()
				for kind, count := range counts {
					totals[kind] += count
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	for _, kind := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%10d %s", totals[kind], kind)
	}
	if scheduleCount < 50 || t.Failed() {
		return
	}
	for _, kind := range expectedKinds {
		require.Positive(t, totals[kind], kind)
	}
}

func TestSchedulesOnLossyLog(t *testing.T) {
	runSchedules(t, 1,
		"file saved", "group reassigned", "stripe aborted", "stale plan refused", "stale acknowledgement refused", "late write accepted", "copy deleted",
		"fragment deleted", "repair committed", "repair written: local", "repair written: copy", "repair written: regenerate", "repair written: decode",
		"repair written: supplied", "fault: site is destroyed", "fault: site returns", "fault: disk is wiped", "fault: fragments are corrupted",
		"shared decode requested",
	)
}

func TestBlobSchedulesOnLossyLog(t *testing.T) {
	t.Run("version 2", func(t *testing.T) { runBlobSchedules(t, version.V2) })
	t.Run("version 3", func(t *testing.T) { runBlobSchedules(t, version.V3) })
}

func runBlobSchedules(t *testing.T, federationVersion uint32) {
	runSchedules(t, federationVersion,
		"blob: saved with reuse", "blob: part resumed", "blob: reuse refused", "blob: linked by a stage",
		"blob: linked by a session", "blob: snapshot pruned", "blob: parts expired", "blob: file read",
		"copy deleted", "repair committed", "compaction: switched in format 1", "compaction: switched in format 2",
		"compaction: record omitted", "compaction: garbage mark cleared", "compaction: replaced stripe deleted",
		"blob: read resolved again", "blob: stripe repaired", "compaction: source repaired",
	)
}

func TestSeedDeterminesSchedule(t *testing.T) {
	for _, federationVersion := range []uint32{1, version.V2, version.V3} {
		expected, err := runSchedule(7, federationVersion)
		require.NoError(t, err)
		actual, err := runSchedule(7, federationVersion)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
