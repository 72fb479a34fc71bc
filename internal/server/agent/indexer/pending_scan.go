package indexer

import (
	"context"
	"errors"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/collections"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

// The cores refuse listings of an index that is new, emptied or restored, until a batch reports the end of a whole scan.
// A mirror keeps the paths that this scan has skipped, and a deleted path until a batch reports the end of its scan.

const (
	// pendingScanRetryDelay follows a scheduled scan that a suspension has refused, or a command has interrupted.
	pendingScanRetryDelay = 10 * time.Second
	// pendingScanLookupTimeout bounds the wait for a core.
	pendingScanLookupTimeout = 10 * time.Second
)

// indexIdentity changes whenever an index can begin to await a scan. A restore ends the epoch.
type indexIdentity struct {
	epoch                     *collections.Epoch
	collectionID, incarnation uint64
}

func getIndexIdentity(update Update) indexIdentity {
	return indexIdentity{update.Epoch, update.Collection.Id, update.Collection.Incarnation}
}

func coversCollection(targets map[string]scan.Scope) bool { return targets[""]&scan.ScopeSubtree != 0 }

// endUpdate commits the last batch of update, whose scan has returned scanErr. It requires the lock.
func (u *Updater) endUpdate(ctx context.Context, update Update, batches *batcher, scanErr error) (position *pb.Position, err error) {
	isCommand, isWhole := !update.Job.IsBackground, coversCollection(update.Targets)
	u.hasOpenDeletion = batches.hasDeletions() || u.hasOpenDeletion
	phase := pb.ScanPhase_SCAN_PHASE_NONE
	switch {
	case scanErr != nil:
	case isWhole && (update.IsIndexEmpty || u.completedScan != getIndexIdentity(update)):
		phase = pb.ScanPhase_SCAN_PHASE_COMPLETE
	case u.hasOpenDeletion && (isWhole || (isCommand || !u.hasOpenCommand.Load()) && !u.mayLackRenamedPaths()):
		phase = pb.ScanPhase_SCAN_PHASE_UPDATED
	}
	if err = batches.sendLastBatch(ctx, phase); err == nil {
		position, err = update.Epoch.Session.Flush(ctx)
	}
	switch {
	case err == nil && phase != pb.ScanPhase_SCAN_PHASE_NONE:
		u.hasOpenDeletion = false
		u.hasOpenCommand.Store(false)
		if isWhole && len(batches.skipped.listPaths()) == 0 {
			u.completedScan = getIndexIdentity(update)
		}
	case isCommand && u.hasOpenDeletion && (err != nil || scanErr != nil):
		if u.hasOpenCommand.Store(true); !errors.Is(scanErr, errLargeFiles) {
			u.resumeOpenCommand()
		}
	}
	return position, err
}

// mayLackRenamedPaths reports whether the monitor may have yet to index the new path of a deleted file.
func (u *Updater) mayLackRenamedPaths() bool {
	m := u.Indexer.getMonitor(u.Name)
	return m != nil && (m.hasPartialDetection.Load() || m.deferredRenames.hasPaths() || m.queue.HasOverduePaths())
}

// resumeOpenCommand leaves the rest of a failed command's scan to the monitor.
func (u *Updater) resumeOpenCommand() {
	if u.hasOpenCommand.Load() {
		u.Indexer.RescanCollection(u.Name)
	}
}

func (b *batcher) hasDeletions() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.hasDeletion
}

// sendLastBatch is sendPending, but sends even an empty batch to report a phase.
func (b *batcher) sendLastBatch(ctx context.Context, phase pb.ScanPhase) error {
	if phase == pb.ScanPhase_SCAN_PHASE_NONE {
		return b.sendPending(ctx)
	}
	if len(b.skipped.listPaths()) > 0 { // They need a batch of their own.
		if err := b.sendPending(ctx); err != nil {
			return err
		}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.scanPhase = phase
	return b.sendBatch(ctx)
}

// runPendingScan indexes the whole collection in one update if its index awaits that. The rounds cannot tell when a scan has ended.
func (m *monitor) runPendingScan(ctx context.Context) error {
	lookupCtx, cancelLookup := context.WithTimeout(ctx, pendingScanLookupTimeout)
	defer cancelLookup()
	info, err := m.registry.Catalog.GetName(lookupCtx,
		&pb.GetNameRequest{Name: m.Name, Consistency: &pb.Consistency{Linearizable: true}, ChecksScan: true})
	if errcode.IsRefusal(err) {
		return nil // The scheduled scan finds the transfer or the suspension.
	} else if err != nil || !info.GetAwaitsScan() && !m.hasOpenCommand.Load() {
		return errcode.FromRPC(err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m.cancelPendingScan.Store(&cancel)
	return m.RunExclusive(ctx, func(current *collections.Epoch) error {
		m.completedScan = indexIdentity{}
		return m.indexTargets(ctx, current, scan.WholeTree)
	})
}
