package durabilityservice

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/state/downtime"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/placement"
)

const (
	// maxDetectionTime is the silence by which a site or store is marked down, even after an election. One that is
	// still up by then has lost only its link to this core.
	maxDetectionTime = 2 * downtime.DetectionDelay
	// pingInterval separates the attempts to reach a node, and exceeds the longest round trip.
	pingInterval = 500 * time.Millisecond
)

// copyScanner passes copies to visit, with the view from which it has read them.
type copyScanner func(visit func(kv.Reader, *pb.DurableCopy) error) error

// holderDisks is a set of disk IDs for each store ID.
type holderDisks map[uint32]map[uint64]bool

// waitForFailureDetector returns once each online store that holds a group, and its site's core, has answered or is
// marked down. It precedes the reuse of a stripe, for which no store acknowledges anything.
func (s *service) waitForFailureDetector(ctx context.Context) error {
	return s.waitForStores(ctx, func(ctx context.Context, site *pb.Site, _ *pb.StorageSite, store *pb.StorageStore) error {
		return s.waitForStore(ctx, site, store, func(*pb.StorageStore) (bool, error) { return true, nil })
	})
}

// waitForHolders is waitForFailureDetector and waitForDisks for the stores of some copies. It is the last check before
// they count as saved, and reads them only if a node or a disk is silent or has changed.
func (s *service) waitForHolders(ctx context.Context, scanCopies copyScanner) error {
	listHolders := sync.OnceValues(func() (holderDisks, error) { return s.listHolders(scanCopies) })
	isHolder := func(store *pb.StorageStore) (bool, error) {
		holders, err := listHolders()
		return holders[store.Id] != nil, err
	}
	return s.waitForStores(ctx, func(ctx context.Context, site *pb.Site, storage *pb.StorageSite, store *pb.StorageStore) error {
		waits, ctx := errgroup.WithContext(ctx)
		waits.Go(func() error { return s.waitForStore(ctx, site, store, isHolder) })
		waits.Go(func() error { return s.waitForDisks(ctx, storage, store, listHolders) })
		return waits.Wait()
	})
}

// listHolders returns the disks that hold a fragment of one of the copies.
func (s *service) listHolders(scanCopies copyScanner) (holderDisks, error) {
	table, err := s.loadSiteTable()
	if err != nil {
		return nil, err
	}
	holders, isVisited := holderDisks{}, map[uint64]bool{}
	return holders, scanCopies(func(reader kv.Reader, durableCopy *pb.DurableCopy) error {
		stripeIDs, err := durability.ListCopyStripeIDs(reader, durableCopy)
		for _, stripeID := range stripeIDs {
			if err != nil || isVisited[stripeID] {
				continue
			}
			isVisited[stripeID] = true
			var stripe *pb.Stripe
			stripe, err = durability.GetStripeWithoutHashes(reader, stripeID)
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
func (s *service) waitForStores(
	ctx context.Context, wait func(context.Context, *pb.Site, *pb.StorageSite, *pb.StorageStore) error,
) error {
	table, err := s.loadSiteTable()
	if err != nil {
		return err
	}
	waits, ctx := errgroup.WithContext(ctx)
	for _, site := range s.trust.GetDirectory().GetSites() {
		for _, store := range table.GetSite(site.Name).GetStores() {
			if placement.IsStoreOnline(table.GetSite(site.Name), store) && durability.GetSharedStripeCount(store, store) > 0 {
				waits.Go(func() error { return wait(ctx, site, table.GetSite(site.Name), store) })
			}
		}
	}
	return waits.Wait()
}

func (s *service) waitForStore(
	ctx context.Context, site *pb.Site, store *pb.StorageStore, isRequired func(*pb.StorageStore) (bool, error),
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTime, target := time.Now(), getStoreTarget(site.Name, store.Name, store.Address)
	// Each channel is nil once its node need not be awaited.
	storeAnswer := startPings(ctx, func() error { return s.pingNode(ctx, target) })
	var coreAnswer <-chan struct{}
	if site.Name != s.site {
		coreAnswer = startPings(ctx, func() error { return s.pingCore(ctx, site) })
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
		case <-time.After(readinessPollInterval):
		}
		peer := s.replica.GetPeers()[site.Name]
		if peer.LastHeard.After(startTime) {
			coreAnswer = nil
		}
		if s.prober.heartbeats.hasReportedSince(store.Id, startTime) || s.prober.isFailing(store) {
			storeAnswer = nil
		}
		if time.Since(startTime) < pingInterval {
			continue
		}
		table, err := s.loadSiteTable()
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
		for range timing.Repeat(ctx, pingInterval, timing.FixedDelay, timing.Immediately) {
			if ping() == nil {
				close(answer)
				return
			}
		}
	}()
	return answer
}
