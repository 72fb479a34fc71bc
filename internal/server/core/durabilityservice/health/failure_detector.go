package health

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/once"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/state/downtime"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

const (
	// maxDetectionTime is the silence by which a site or store is marked down, even after an election. One that is
	// still up by then has lost only its link to this core.
	maxDetectionTime = 2 * downtime.DetectionDelay
	// PingInterval separates the attempts to reach a node, and exceeds the longest round trip.
	PingInterval = 500 * time.Millisecond
)

// CopyScanner passes copies to visit, with the view from which it has read them.
type CopyScanner func(visit func(kv.Reader, *pb.DurableCopy) error) error

// holderDisks is a set of disk IDs for each store ID.
type holderDisks map[uint32]map[uint64]bool

// WaitForFailureDetector returns once each online store that holds a group, and its site's core, has answered or is
// marked down. It precedes the reuse of a stripe, for which no store acknowledges anything.
func (m *Monitor) WaitForFailureDetector(ctx context.Context) error {
	return m.waitForStores(ctx, func(ctx context.Context, site *pb.Site, _ *pb.StorageSite, store *pb.StorageStore) error {
		return m.waitForStore(ctx, site, store, func(*pb.StorageStore) (bool, error) { return true, nil })
	})
}

// WaitForHolders is WaitForFailureDetector and waitForDisks for the stores of some copies. It is the last check before
// they count as saved, and reads them only if a node or a disk is silent or has changed.
func (m *Monitor) WaitForHolders(ctx context.Context, scanCopies CopyScanner) error {
	listHolders := once.NewValues(func() (holderDisks, error) { return m.listHolders(scanCopies) })
	isHolder := func(store *pb.StorageStore) (bool, error) {
		holders, err := listHolders()
		return holders[store.Id] != nil, err
	}
	return m.waitForStores(ctx, func(ctx context.Context, site *pb.Site, storage *pb.StorageSite, store *pb.StorageStore) error {
		waits, ctx := errgroup.WithContext(ctx)
		waits.Go(func() error { return m.waitForStore(ctx, site, store, isHolder) })
		waits.Go(func() error { return m.waitForDisks(ctx, storage, store, listHolders) })
		return waits.Wait()
	})
}

// WaitForHoldersAfter is WaitForHolders for the state that waitForCatchUp brings. It asks the stores meanwhile, and again
// if that state has another disk.
func (m *Monitor) WaitForHoldersAfter(ctx context.Context, waitForCatchUp func() error, scanCopies CopyScanner) error {
	checked, err := m.replica.GetSharedSiteTable()
	if err != nil {
		return err
	}
	err = m.WaitForHolders(ctx, func(visit func(kv.Reader, *pb.DurableCopy) error) error {
		if err := waitForCatchUp(); err != nil {
			return err
		}
		return scanCopies(visit)
	})
	if err := cmp.Or(waitForCatchUp(), err); err != nil {
		return err
	}
	current, err := m.replica.GetSharedSiteTable()
	if err != nil || HaveSameDisks(checked, current) {
		return err
	}
	return m.WaitForHolders(ctx, scanCopies)
}

// listHolders returns the disks that hold a fragment of one of the copies.
func (m *Monitor) listHolders(scanCopies CopyScanner) (holderDisks, error) {
	table, err := m.replica.GetSharedSiteTable()
	if err != nil {
		return nil, err
	}
	holders, isVisited := holderDisks{}, map[uint64]bool{}
	return holders, scanCopies(func(reader kv.Reader, durableCopy *pb.DurableCopy) error {
		stripeIDs, err := contentstate.ListCopyStripeIDs(reader, durableCopy)
		for _, stripeID := range stripeIDs {
			if err != nil || isVisited[stripeID] {
				continue
			}
			isVisited[stripeID] = true
			var stripe *pb.Stripe
			stripe, err = stripestate.GetStripeWithoutHashes(reader, stripeID)
			for _, group := range stripe.GetGroups() {
				storeID := table.GetStore(group.Site, group.Store).GetId()
				if holders[storeID] == nil {
					holders[storeID] = map[uint64]bool{}
				}
				for _, fragment := range group.Fragments {
					holders[storeID][fragment.DiskId] = true
				}
			}
		}
		return err
	})
}

// waitForStores calls wait concurrently for each online store that holds a group.
func (m *Monitor) waitForStores(
	ctx context.Context, wait func(context.Context, *pb.Site, *pb.StorageSite, *pb.StorageStore) error,
) error {
	table, err := m.replica.GetSharedSiteTable()
	if err != nil {
		return err
	}
	waits, ctx := errgroup.WithContext(ctx)
	for _, site := range m.trust.GetRegistry().GetSites() {
		for _, store := range table.GetSite(site.Name).GetStores() {
			if placement.IsStoreOnline(table.GetSite(site.Name), store) && stripestate.GetSharedStripeCount(store, store) > 0 {
				waits.Go(func() error { return wait(ctx, site, table.GetSite(site.Name), store) })
			}
		}
	}
	return waits.Wait()
}

func (m *Monitor) waitForStore(
	ctx context.Context, site *pb.Site, store *pb.StorageStore, isRequired func(*pb.StorageStore) (bool, error),
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTime, target := time.Now(), GetStoreTarget(site.Name, store.Name, store.Address)
	// Each channel is nil once its node need not be awaited.
	storeAnswer := startPings(ctx, func() error { return m.pingNode(ctx, target) })
	var coreAnswer <-chan struct{}
	if site.Name != m.site {
		coreAnswer = startPings(ctx, func() error { return m.pingCore(ctx, site) })
	}
	for storeAnswer != nil || coreAnswer != nil {
		select {
		case <-storeAnswer:
			storeAnswer = nil
			continue
		case <-coreAnswer:
			coreAnswer = nil
			continue
		case <-ctx.Done():
			return errcode.New(errcode.Unavailable, "%s or its core does not answer, and is not marked down yet", target)
		case <-time.After(getPollInterval(startTime)):
		}
		peer := m.replica.GetPeers()[site.Name]
		if peer.LastHeard.After(startTime) {
			coreAnswer = nil
		}
		if m.prober.heartbeats.hasReportedSince(store.Id, startTime) || m.prober.isFailing(store) {
			storeAnswer = nil
		}
		if time.Since(startTime) < PingInterval {
			continue
		}
		table, err := m.replica.GetSharedSiteTable()
		isCutOff := coreAnswer != nil && time.Since(peer.LastHeard) >= maxDetectionTime ||
			peer.RelaySite != "" && time.Since(peer.LastAnswered) >= maxDetectionTime
		if err != nil || isCutOff || time.Since(startTime) >= maxDetectionTime {
			return err
		}
		current := table.GetStore(site.Name, store.Name)
		if !placement.IsStoreOnline(table.GetSite(site.Name), current) || placement.IsStoreLost(current) {
			return nil
		}
		if isAwaited, err := isRequired(store); !isAwaited || err != nil {
			return err
		}
	}
	return nil
}

// startPings repeats ping until ctx ends, and closes the result at the first success.
func startPings(ctx context.Context, ping func() error) <-chan struct{} {
	answer := make(chan struct{})
	go func() {
		for range timing.Repeat(ctx, PingInterval, timing.FixedDelay, timing.Immediately) {
			if ping() == nil {
				close(answer)
				return
			}
		}
	}()
	return answer
}
