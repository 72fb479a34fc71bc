package health

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// VerifyAllStores is WaitForHolders for every stripe of table, reserved ones included. It asks each node once, and fails
// unless all answer and no site is impaired. It includes the empty disks, on which other writers may reserve meanwhile.
func (m *Monitor) VerifyAllStores(ctx context.Context, table *keyspace.SiteTable) error {
	if count := stripestate.CountImpairedSites(table, ""); count > 0 {
		return errcode.New(errcode.Unavailable, "%d sites are impaired", count)
	}
	calls, ctx := errgroup.WithContext(ctx)
	for _, site := range table.Sites {
		needsCore := site.Name != m.site
		for _, store := range site.Stores {
			disks := listWorkingDisks(site, store)
			if len(disks) == 0 {
				continue
			}
			call := m.newDiskCheckCall(GetStoreTarget(site.Name, store.Name, store.Address))
			calls.Go(func() error { return verifyDisks(ctx, call, site.Name, store.Name, disks) })
			if needsCore {
				needsCore = false
				calls.Go(func() error { return m.pingCore(ctx, m.trust.GetSite(site.Name)) })
			}
		}
	}
	return calls.Wait()
}

// CoversDisks reports whether VerifyAllStores for verified has checked each disk that counts in current.
func CoversDisks(verified, current *keyspace.SiteTable) bool {
	for _, site := range current.Sites {
		for _, store := range site.Stores {
			earlier := verified.GetStore(site.Name, store.Name)
			checked := listWorkingDisks(verified.GetSite(site.Name), earlier)
			for _, disk := range listCountedDisks(site, store) {
				isSame := func(other *pb.StorageDisk) bool {
					return other.Id == disk.Id && other.AttachmentId == disk.AttachmentId
				}
				if earlier.GetId() != store.Id || !slices.ContainsFunc(checked, isSame) {
					return false
				}
			}
		}
	}
	return true
}

// HaveSameDisks reports whether the checks of the stores of before also cover those of after: no disk that counts in after
// is new, or has been attached again.
func HaveSameDisks(before, after *keyspace.SiteTable) bool {
	checked := listAttachments(before)
	for key := range listAttachments(after) {
		if !checked[key] {
			return false
		}
	}
	return true
}

type attachment struct {
	storeID              uint32
	diskID, attachmentID uint64
	holdsCommittedGroup  bool
}

func listAttachments(table *keyspace.SiteTable) map[attachment]bool {
	attachments := map[attachment]bool{}
	for _, site := range table.Sites {
		for _, store := range site.Stores {
			for _, disk := range listCountedDisks(site, store) {
				attachments[attachment{store.Id, disk.Id, disk.AttachmentId, false}] = true
				attachments[attachment{store.Id, disk.Id, disk.AttachmentId, stripestate.GetSharedStripeCount(store, store) > 0}] = true
			}
		}
	}
	return attachments
}

// OpenConnections begins to connect to each node that the commit of a save will ask, so that it needs no handshake.
func (m *Monitor) OpenConnections() {
	table, err := m.replica.GetSharedSiteTable()
	if err != nil {
		return
	}
	var targets []transport.Target
	for _, site := range m.trust.GetRegistry().GetSites() {
		if !placement.IsOnline(site.State) {
			continue
		}
		targets = append(append(targets, transport.GetCoreTarget(site)), transport.GetGatewayTargets(site)...)
		for _, store := range table.GetSite(site.Name).GetStores() {
			targets = append(targets, GetStoreTarget(site.Name, store.Name, store.Address))
		}
	}
	for _, target := range targets {
		if connection, err := m.dialer.GetConnection(target, ""); err == nil {
			connection.Connect()
		}
	}
}
