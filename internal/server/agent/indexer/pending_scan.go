package indexer

import (
	"context"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/collections"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

// The cores refuse listings of an index that is new, emptied or restored, until a batch reports the end of a whole scan.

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

// mayCompletePendingScan reports whether the end of update must be reported to the index. It requires the lock.
func (u *Updater) mayCompletePendingScan(update Update) bool {
	return coversCollection(update.Targets) && (update.IsIndexEmpty || u.completedScan != getIndexIdentity(update))
}

// sendCompletion is sendPending for the last batch of a whole scan, which may be empty.
func (b *batcher) sendCompletion(ctx context.Context) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.scanPhase = pb.ScanPhase_SCAN_PHASE_COMPLETE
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
	} else if !info.GetAwaitsScan() {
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
