package health

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// forwardedCheckTimeout lets several cores be tried within maxDetectionTime.
const forwardedCheckTimeout = 3 * time.Second

// diskCheckCall sends a request to its store, directly or through another core.
type diskCheckCall func(context.Context, *pb.CheckDisksRequest) (*pb.CheckDisksResponse, error)

// CheckDisks implements pb.DiskChecksServer.
func (m *Monitor) CheckDisks(ctx context.Context, request *pb.CheckDisksRequest) (*pb.CheckDisksResponse, error) {
	if _, err := transport.RequirePeer(ctx, principal.RoleCore); err != nil {
		return nil, err
	}
	return m.sendDiskCheck(ctx, request)
}

func (m *Monitor) sendDiskCheck(ctx context.Context, request *pb.CheckDisksRequest) (*pb.CheckDisksResponse, error) {
	table, err := m.replica.GetSharedSiteTable()
	if err != nil {
		return nil, err
	}
	store := table.GetStore(request.Site, request.Store)
	if store == nil {
		return nil, errcode.New(errcode.NotFound, "site %q has no store %q", request.Site, request.Store)
	}
	return m.newDiskCheckCall(GetStoreTarget(request.Site, store.Name, store.Address))(ctx, request)
}

// forwardDiskCheck is sendDiskCheck through a random other core, for a store to which this core has no link.
func (m *Monitor) forwardDiskCheck(ctx context.Context, request *pb.CheckDisksRequest) (*pb.CheckDisksResponse, error) {
	peers := slices.DeleteFunc(slices.Clone(m.trust.GetRegistry().GetSites()), func(site *pb.Site) bool {
		return site.Name == m.site || !m.wasRecentlyHeard(site.Name)
	})
	if len(peers) == 0 {
		return nil, errcode.New(errcode.Unavailable, "no other core answers")
	}
	ctx, cancel := context.WithTimeout(ctx, forwardedCheckTimeout)
	defer cancel()
	return m.newDiskCheckCall(transport.GetCoreTarget(peers[rand.IntN(len(peers))]))(ctx, request)
}

func (m *Monitor) newDiskCheckCall(target transport.Target) diskCheckCall {
	return func(ctx context.Context, request *pb.CheckDisksRequest) (*pb.CheckDisksResponse, error) {
		connection, err := m.dialer.GetConnection(target, "")
		if err != nil {
			return nil, err
		}
		return pb.NewDiskChecksClient(connection).CheckDisks(ctx, request)
	}
}

// listWorkingDisks is listCountedDisks with the empty disks.
func listWorkingDisks(site *pb.StorageSite, store *pb.StorageStore) []*pb.StorageDisk {
	return slices.DeleteFunc(slices.Clone(store.GetDisks()), func(disk *pb.StorageDisk) bool {
		return disk.Failed || !placement.IsStoreOnline(site, store) || placement.IsStoreLost(store)
	})
}

// listCountedDisks returns the disks of store whose fragments count as present.
func listCountedDisks(site *pb.StorageSite, store *pb.StorageStore) []*pb.StorageDisk {
	return slices.DeleteFunc(listWorkingDisks(site, store), func(disk *pb.StorageDisk) bool { return disk.UsedBytes == 0 })
}

// verifyDisks fails unless each of disks works now, and has not been attached again since its record was logged.
func verifyDisks(ctx context.Context, call diskCheckCall, site, store string, disks []*pb.StorageDisk) error {
	request := &pb.CheckDisksRequest{Site: site, Store: store}
	for _, disk := range disks {
		request.DiskIds = append(request.DiskIds, disk.Id)
	}
	response, err := call(ctx, request)
	if err != nil {
		return err
	}
	for _, disk := range disks {
		if attachmentID, isWorking := response.AttachmentIds[disk.Id]; !isWorking || attachmentID != disk.AttachmentId {
			return errcode.New(errcode.Unavailable, "a change of disk %d is not logged yet", disk.Id)
		}
	}
	return nil
}

// waitForDisks returns once each disk of store that listHolders names has passed a new probe, or no longer counts. It
// calls listHolders only if some disk of store fails or delays that probe.
func (m *Monitor) waitForDisks(
	ctx context.Context, site *pb.StorageSite, store *pb.StorageStore, listHolders func() (holderDisks, error),
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	allVerified := startPings(ctx, func() error {
		call := m.newDiskCheckCall(GetStoreTarget(site.Name, store.Name, store.Address))
		return verifyDisks(ctx, call, site.Name, store.Name, listCountedDisks(site, store))
	})
	listRequiredDisks := func(holders holderDisks) ([]*pb.StorageDisk, error) {
		table, err := m.replica.GetSharedSiteTable()
		if err != nil {
			return nil, err
		}
		disks := listCountedDisks(table.GetSite(site.Name), table.GetStore(site.Name, store.Name))
		return slices.DeleteFunc(disks, func(disk *pb.StorageDisk) bool { return !holders[store.Id][disk.Id] }), nil
	}
	startChecks := func(call diskCheckCall, holders holderDisks) <-chan struct{} {
		return startPings(ctx, func() error {
			disks, err := listRequiredDisks(holders)
			if err != nil {
				return err
			}
			return verifyDisks(ctx, call, site.Name, store.Name, disks)
		})
	}
	var verifiedDirectly, verifiedByPeer <-chan struct{}
	for {
		select {
		case <-allVerified:
			return nil
		case <-verifiedDirectly:
			return nil
		case <-verifiedByPeer:
			return nil
		case <-ctx.Done():
			return errcode.New(errcode.Unavailable,
				"a disk of store %s@%s has not passed its probe, and is not marked as failed yet", store.Name, site.Name)
		case <-time.After(PingInterval):
		}
		holders, err := listHolders()
		if err != nil {
			return err
		}
		if disks, err := listRequiredDisks(holders); len(disks) == 0 {
			return err
		}
		if verifiedDirectly == nil {
			time.AfterFunc(maxDetectionTime, cancel) // The timeout excludes listHolders, which may scan a whole tree.
			verifiedDirectly, verifiedByPeer = startChecks(m.sendDiskCheck, holders), startChecks(m.forwardDiskCheck, holders)
		}
	}
}
