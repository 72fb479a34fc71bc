// Package simulation drives the real durability state machine, planner and repair scheduler with
// modelled writers, stores, disks and faults. One random source determines a run. It is for tests.
//
// Every actor plans from a replica that may be stale, and its commands may be delayed, reordered
// or lost. The modelled stores do not refuse a second group of a stripe, as the real ones do, so the
// placement checks on their disks test the protocol alone.
package simulation

import (
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/repair"
)

const (
	graceStepCount = 40
	// callTimeoutSteps is how long an actor waits for a result before it acts again.
	callTimeoutSteps = 20
)

// View is the state of a replica at one log index.
type View struct {
	kv.Reader
	LogIndex uint64
}

// Log is the replicated log of the durability group.
type Log interface {
	// Propose submits command. done runs later or never, and the command may be applied either way.
	Propose(command []byte, done func(result []byte, logIndex uint64, err error))
	// GetStaleView returns the state of any replica, and GetCurrentView that of the most advanced one.
	GetStaleView() View
	GetCurrentView() View
}

// Workload is the federation around one log.
type Workload struct {
	// Counts has the number of successful operations and injected faults, by kind.
	Counts map[string]int

	log          Log
	random       *rand.Rand
	stepCount    int
	stepDuration time.Duration
	hasFaults    bool
	violation    error

	registry  *pb.SiteRegistry
	stores    []*store
	writers   []*writer
	scheduler *repair.Scheduler
	// blobs is nil under federation version 1.
	blobs *blobWorkload
	// savedFiles are confirmed as saved and have not been released.
	savedFiles []*pb.FileVersion
	// hasOriginals tells whether the owner can regenerate.
	hasOriginals       bool
	destroyedSiteCount int
	lastID             uint64
}

// NewWorkload returns a federation of random size that injects faults until StopFaults.
func NewWorkload(log Log, random *rand.Rand) *Workload {
	w := &Workload{
		Counts: map[string]int{}, log: log, random: random, hasFaults: true, hasOriginals: random.IntN(2) == 0,
		registry: &pb.SiteRegistry{RepairGracePeriodNs: int64(graceStepCount * time.Second)}, scheduler: repair.NewScheduler(random),
		writers: []*writer{{}, {}}, stepDuration: time.Second,
	}
	diskCount := 3 + random.IntN(2)
	for range 6 + random.IntN(3) {
		w.addSite(region, diskCount)
	}
	w.addSite("elsewhere", diskCount)
	return w
}

// Step lets one random actor act, and returns the first violation so far.
func (w *Workload) Step() error {
	w.stepCount++
	switch choice := w.random.IntN(100); {
	case choice < 30:
		w.stepWriter(w.writers[w.random.IntN(len(w.writers))])
	case choice < 78:
		w.stepStore(w.stores[w.random.IntN(len(w.stores))])
	case choice < 88:
		w.runScheduler()
	case choice < 96:
		w.runController()
	case w.hasFaults:
		w.injectFault()
	}
	if w.blobs != nil {
		w.blobs.stepActors()
	}
	return w.violation
}

func (w *Workload) getTimeNanos() int64 { return int64(w.stepCount) * int64(w.stepDuration) }

func (w *Workload) newID() uint64 {
	w.lastID++
	return w.lastID
}

func (w *Workload) reportViolation(format string, arguments ...any) {
	if w.violation == nil {
		w.violation = fmt.Errorf("step %d: "+format, append([]any{w.stepCount}, arguments...)...)
	}
}

// requireValue panics on err: reading a view in memory never fails.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// proposeCommand submits command. done may be nil.
func (w *Workload) proposeCommand(command *pb.DurabilityCommand, done func(*pb.DurabilityResult, error)) {
	w.log.Propose(requireValue(proto.Marshal(command)), func(value []byte, _ uint64, err error) {
		result := &pb.DurabilityResult{}
		if err == nil {
			err = proto.Unmarshal(value, result)
		}
		if done != nil {
			done(result, err)
		}
	})
}

// countAccepted returns a callback that adds the accepted items of a result to the count of kind.
func (w *Workload) countAccepted(kind string) func(*pb.DurabilityResult, error) {
	return func(result *pb.DurabilityResult, _ error) { w.Counts[kind] += int(result.AcceptedCount) }
}

func (w *Workload) runScheduler() {
	plan := requireValue(w.scheduler.PlanPass(repair.Input{
		Reader: w.log.GetStaleView(), NowNanos: w.getTimeNanos(),
		GetOwnerSite: func(uint64) (string, bool) { return ownerSite, true },
	}))
	for _, command := range plan.Commands {
		w.proposeCommand(command, w.countAccepted("repair reserved"))
	}
}

// runController does what the leader's controller does. It expires sessions at random, since safety
// must not depend on its timeout.
func (w *Workload) runController() {
	view := w.log.GetStaleView()
	if requireValue(keyspace.GetHeader(view)).RegistryVersion < w.registry.Version {
		w.proposeCommand(contentstate.NewSyncSitesCommand(w.registry), nil)
	}
	_ = contentstate.ScanSessions(view, func(sessionID uint64, session *pb.ProtectSession) error {
		if !w.hasFaults || w.random.IntN(12) == 0 {
			w.Counts["expiry proposed"]++
			w.proposeCommand(&pb.DurabilityCommand{SessionId: sessionID, Command: &pb.DurabilityCommand_EndSession{
				EndSession: &pb.EndSessionCommand{ExpiredRenewalIndex: session.RenewalIndex},
			}}, nil)
		}
		return nil
	})
	_ = contentstate.ScanExpiredCopies(view, 1<<62, func(file *pb.FileVersion) error {
		deletion := newUpdateCommand(pb.CopyAction_COPY_ACTION_DELETE, file)
		deletion.GetUpdateCopies().FencedSweepIndex = requireValue(contentstate.GetSnapshotState(view, file.CollectionId)).LastSweepIndex
		w.proposeCommand(deletion, w.countAccepted("copy deleted"))
		return nil
	})
	for _, site := range requireValue(keyspace.LoadSiteTable(view)).Sites {
		for _, store := range site.Stores {
			for _, disk := range store.Disks {
				if disk.Evacuating && disk.UsedBytes == 0 {
					w.changeDisk(site.Name, disk.Id, pb.DiskAction_DISK_ACTION_REMOVE)
				}
			}
		}
	}
}

func newUpdateCommand(action pb.CopyAction, file *pb.FileVersion) *pb.DurabilityCommand {
	return &pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateCopies{
		UpdateCopies: &pb.UpdateCopiesCommand{Action: action, Files: []*pb.FileVersion{file}, RetentionPeriodNs: 1},
	}}
}

func (w *Workload) changeDisk(site string, diskID uint64, action pb.DiskAction) {
	w.proposeCommand(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ChangeDisk{ChangeDisk: &pb.ChangeDiskCommand{Site: site, DiskId: diskID, Action: action}}}, nil)
}
