package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	raftsimulation "github.com/fedstore/fedstore/internal/consensus/simulation"
	"github.com/fedstore/fedstore/internal/state/durability"
)

// raftLog is group 0 of a simulated federation of cores, which lose messages and unsynced writes.
type raftLog struct {
	world   *raftsimulation.World
	current View
}

func (l *raftLog) Propose(command []byte, done func([]byte, uint64, error)) {
	l.world.Propose(l.world.DrawSite(), 0, nil, command, func(result *pb.RaftResult, err error) {
		if err == nil {
			err = errcode.FromFailure(result.GetFailure())
		}
		done(result.GetValue(), result.GetIndex(), err)
	})
}

func (l *raftLog) GetCurrentView() View { return l.current }

func (l *raftLog) GetStaleView() View {
	siteID := l.world.DrawSite()
	if !l.world.IsRunning(siteID) {
		return l.current
	}
	return View{l.world.GetState(siteID, 0), l.world.GetAppliedIndex(siteID, 0)}
}

func runRaftSchedule(t *testing.T, seed uint64) *raftsimulation.World {
	world := raftsimulation.NewWorld(t, raftsimulation.Options{Seed: seed, SiteCount: 3 + int(seed%3), Machines: []kv.ApplyFunc{durability.Apply}})
	log := &raftLog{world: world, current: View{Reader: kv.NewMemory()}}
	world.CheckState = func(_ uint32, entry kv.LogEntry, state *kv.Memory) {
		log.current = View{state.Clone(), entry.Index}
	}
	world.FaultRate = []float64{0, 0.002, 0.02}[seed/3%3]
	workload := NewWorkload(log, world.Random)
	runSteps := func(hasFaults bool) {
		for range checkInterval {
			if hasFaults && world.Random.IntN(150) == 0 {
				world.InjectFault()
			}
			require.NoError(t, workload.Step(), "seed %d", seed)
			world.RunFor(20 * time.Millisecond)
		}
		require.NoError(t, workload.CheckSafety(), "seed %d", seed)
	}
	for range faultStepCount / checkInterval {
		runSteps(true)
	}
	world.Finish()
	workload.StopFaults()
	runSteps(false)
	for stepCount := 0; stepCount < maxRecoveryStepCount && workload.CheckConvergence() != nil; stepCount += checkInterval {
		runSteps(false)
	}
	require.NoError(t, workload.CheckConvergence(), "seed %d", seed)
	world.Finish()
	for kind, count := range workload.Counts {
		world.Counts["durability: "+kind] = count
	}
	return world
}

func TestSchedulesOnRaft(t *testing.T) {
	counts := raftsimulation.RunSeeds(t, 20, runRaftSchedule)
	if counts["schedules passed"] >= 20 {
		require.Positive(t, counts["durability: file saved"])
		require.Positive(t, counts["durability: repair committed"])
	}
}
