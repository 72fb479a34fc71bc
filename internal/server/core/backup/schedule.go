package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/singleflight"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

const (
	// maxCheckInterval delays the first backup after a start, and each retry.
	maxCheckInterval = 10 * time.Minute
	// overdueIntervalCount intervals without a backup raise a warning.
	overdueIntervalCount = 2
	confirmationTimeout  = 30 * time.Second
)

// Schedule takes a core's periodic backups and those that a compaction requests, and reports their age.
type Schedule struct {
	pb.UnimplementedBackupsServer
	runtime  *node.Runtime
	replica  *consensus.Node
	interval time.Duration
	start    time.Time
	// requests is received from while the loop is idle.
	requests       chan struct{}
	presenceChecks singleflight.Group
	// base is the last full backup of this process, or nil. Only the loop uses it.
	base *fullBackup

	mutex sync.Mutex
	// newestTime is zero while there is no backup.
	newestTime time.Time
	// failure is that of the last attempt.
	failure error
	// newestLogIndex is a durability log index that the backup at newestPath includes; 0 unless this process has a usable one.
	newestLogIndex uint64
	newestPath     string
	// attemptEnded is closed and replaced after each attempt.
	attemptEnded chan struct{}
}

// NewSchedule registers the service, the metric and the warning.
func NewSchedule(runtime *node.Runtime, replica *consensus.Node) *Schedule {
	s := &Schedule{
		runtime: runtime, replica: replica, interval: runtime.Config.GetBackupInterval(), start: time.Now(),
		requests: make(chan struct{}), attemptEnded: make(chan struct{}),
	}
	pb.RegisterBackupsServer(runtime.Server, s)
	pb.RegisterReplicaWitnessServer(runtime.Server,
		witness{replica: replica, stateDirectories: runtime.Config.StateDirectories, trust: runtime.Trust})
	runtime.AddWarnings(s.listWarnings)
	runtime.AddCollector(func(_ context.Context, samples node.Samples) error {
		if newest := s.GetNewestTime(); !newest.IsZero() {
			samples.AddGauge("backup_age_seconds", "Age of the core's newest own backup.", time.Since(newest).Seconds())
		}
		return nil
	})
	return s
}

// getArchive omits the disks of another federation or site, whose backups must be neither counted nor removed.
func (s *Schedule) getArchive() archive {
	federationID := s.runtime.Trust.GetRegistry().GetFederationId()
	return archive{
		stateDirectories: s.runtime.Config.ListOwnStateDirectories(federationID), getDiskUsage: vfs.Default.GetDiskUsage,
		unreleasedIndex: s.getUnreleasedIndex(),
	}
}

// getUnreleasedIndex returns archive.unreleasedIndex. A state that cannot be read releases nothing.
func (s *Schedule) getUnreleasedIndex() uint64 {
	view := s.replica.OpenView(raftgroup.Durability)
	defer view.Close()
	if stripestate.CheckRestoreReleased(view) == nil {
		return 0
	}
	return view.AppliedIndex
}

// GetNewestTime returns when the newest backup was taken, or the zero time.
func (s *Schedule) GetNewestTime() time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.newestTime
}

func (s *Schedule) listWarnings() []*pb.Warning {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	message, age := "the core has no backup of the metadata", time.Since(cmp.Or(s.newestTime, s.start))
	if age < overdueIntervalCount*s.interval && (s.failure == nil || !s.newestTime.IsZero()) {
		return nil
	}
	if !s.newestTime.IsZero() {
		message = fmt.Sprintf("the core's newest backup of the metadata is %s old", age.Round(time.Second))
	}
	if s.failure != nil {
		message += ": " + s.failure.Error()
	}
	return []*pb.Warning{{Kind: "backup_overdue", Message: message}}
}

// Run takes backups until ctx ends. It does not wait for its loop, which a hung disk may block.
func (s *Schedule) Run(ctx context.Context) error {
	go s.runLoop(ctx)
	<-ctx.Done()
	return nil
}

func (s *Schedule) runLoop(ctx context.Context) {
	// After a backup, a whole interval passes on the monotonic clock, so clock steps cannot use up the archive.
	var earliestNext time.Time
	s.recordResult(nil)
	for {
		isRequested := false
		select {
		case <-ctx.Done():
			return
		case <-s.requests:
			isRequested = true
		case <-time.After(min(s.interval, maxCheckInterval)):
		}
		// A backup that is dated in the future has an unknown age.
		age := time.Since(s.getArchive().getNewest().time)
		isDue := (age < 0 || age >= s.interval) && !time.Now().Before(earliestNext)
		if !isRequested && !isDue {
			s.recordResult(nil)
			continue
		}
		start, previousBase := time.Now(), s.base
		path, err := s.takeBackup(ctx, !isDue)
		if s.base != previousBase {
			earliestNext = start.Add(s.interval)
		}
		if path != "" {
			s.runtime.Logger.Info("backed up the metadata", "path", path)
		}
		if err == nil && isRequested {
			err = s.getArchive().removeIntermediateFile(s.interval)
		}
		s.recordResult(err)
		if err != nil && ctx.Err() == nil {
			s.runtime.Logger.Warn("backing up the metadata failed", "error", err)
			_ = timing.Sleep(ctx, min(s.interval, failureDelay))
		}
	}
}

func (s *Schedule) recordResult(failure error) {
	newest := s.getArchive().getNewest()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.newestTime, s.failure = newest.time, failure
	close(s.attemptEnded)
	s.attemptEnded = make(chan struct{})
}

// takeBackup refuses state that is stale or has diverged, which would displace better backups.
func (s *Schedule) takeBackup(ctx context.Context, mayBeIncrement bool) (path string, err error) {
	header := NewHeader(s.runtime.Trust.GetRegistry(), s.runtime.Principal.Site)
	if err := s.replica.CheckNotDissenting(); err != nil {
		return "", err
	}
	confirmationContext, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	if err := ConfirmCurrent(confirmationContext, s.replica); err != nil {
		return "", err
	}
	header.IsConfirmed = true
	logIndex := s.replica.GetAppliedIndex(raftgroup.Durability)
	if path, err = s.writeBackup(ctx, header, mayBeIncrement); path == "" {
		return "", err
	}
	s.mutex.Lock()
	previousPath := s.newestPath
	s.newestPath, s.newestLogIndex = path, logIndex
	s.mutex.Unlock()
	return path, errors.Join(err, s.getArchive().removeSupersededIncrements(previousPath))
}

// writeBackup writes a full backup if an increment is not worthwhile, or fails.
func (s *Schedule) writeBackup(ctx context.Context, header *pb.BackupHeader, mayBeIncrement bool) (path string, _ error) {
	newSource := func(sendViews func(*consensus.Backup, func(*pb.RaftSnapshotChunk) error) error) Source {
		return func(send func(*pb.RaftSnapshotChunk) error) error {
			waitContext, cancel := context.WithTimeout(ctx, confirmationTimeout)
			defer cancel()
			return ReadConsistentBackup(waitContext, s.replica, func(views *consensus.Backup) error {
				return sendViews(views, func(chunk *pb.RaftSnapshotChunk) error { return cmp.Or(ctx.Err(), send(chunk)) })
			})
		}
	}
	if base := s.base; mayBeIncrement && base != nil && base.sizeBytes >= minBaseBytes &&
		s.runtime.Trust.GetRegistry().GetFederationVersion() >= version.V4 && s.isBaseIntact(ctx) {
		source := newSource(func(views *consensus.Backup, send func(*pb.RaftSnapshotChunk) error) error {
			return views.SendIncrement(base.states, send)
		})
		path, err := s.getArchive().addIncrement(base, proto.CloneOf(header), source)
		if err == nil {
			return path, nil
		}
		s.runtime.Logger.Info("taking a full backup instead of an increment", "cause", err)
	}
	added, err := s.getArchive().addFile(header, newSource((*consensus.Backup).SendSnapshots))
	if added == nil {
		return "", err
	}
	s.base = added
	return added.path, err
}

// isBaseIntact reads s.base. If that fails, neither it nor its increment counts any longer.
func (s *Schedule) isBaseIntact(ctx context.Context) bool {
	err := s.getArchive().verifyBase(ctx, s.base)
	if err != nil && ctx.Err() == nil {
		s.runtime.Logger.Warn("the last full backup is unusable; taking another", "error", err)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.newestLogIndex = 0
	}
	return err == nil
}

// ConfirmCurrent returns once replica has everything that any group committed before the call.
func ConfirmCurrent(ctx context.Context, replica *consensus.Node) error {
	groups := make([]raftgroup.ID, replica.GetGroupCount())
	for i := range groups {
		groups[i] = raftgroup.ID(i)
	}
	return replica.WaitLinearizable(ctx, groups...)
}
