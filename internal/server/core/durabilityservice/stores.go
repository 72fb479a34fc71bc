package durabilityservice

import (
	"context"
	"crypto/ed25519"
	"net"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

const (
	// A disk is full when less than the smaller of maxFreeReserveBytes and 1/20 of it is free, and
	// stays full until twice that is.
	maxFreeReserveBytes = 1 << 30
	// maxReportTextSize bounds an address or a path; it is PATH_MAX.
	maxReportTextSize = 4096
)

// ReportStore implements pb.DurabilityServer. A report reaches the log only if it changes the table.
func (s *service) ReportStore(ctx context.Context, request *pb.ReportStoreRequest) (*pb.ReportStoreResponse, error) {
	caller, err := transport.RequirePeer(ctx, principal.RoleStore)
	if err != nil {
		return nil, err
	}
	if err := validateReport(request); err != nil {
		return nil, err
	}
	state, err := s.replica.OpenSnapshot()
	if err != nil {
		return nil, err
	}
	known := state.Table.GetStore(caller.Site, caller.Name)
	response, err := s.newReportResponse(state, caller.Site, known)
	state.Close()
	if err != nil {
		return nil, err
	}
	if err := s.checkStoreAddress(ctx, caller, known, request.Address); err != nil {
		return nil, err
	}
	s.health.RecordStoreReport(known.GetId())
	update := newStoreUpdate(caller.Name, known, request)
	if s.replica.GetVersion(raftgroup.Durability) >= version.V2 {
		update.InstanceEpoch = transport.GetInstanceEpoch(ctx)
	} else {
		for _, disk := range update.Disks {
			disk.Slow, disk.AttachmentId, disk.UnconfirmedLogIndex = false, 0, 0
		}
	}
	if s.replica.GetVersion(raftgroup.Durability) >= version.V5 {
		setUnusableBytes(update, known, request)
	}
	hasNewEpoch := update.InstanceEpoch != 0 && update.InstanceEpoch != known.GetInstanceEpoch()
	if hasNewEpoch {
		// The check that admitted the call may have read a stale replica.
		if err := s.replica.WaitLinearizable(ctx, raftgroup.Access); err != nil {
			return nil, err
		}
		if err := membership.VerifyEpoch(s.replica.GetReader(raftgroup.Access), caller, update.InstanceEpoch); err != nil {
			return nil, err
		}
	}
	if hasNewEpoch || isStoreChanged(known, update) {
		if state.Table.GetSite(caller.Site) == nil {
			if err := s.replica.CatchUp(ctx); err != nil {
				return nil, err
			}
		}
		if err := s.replica.UpdateStore(ctx, caller.Site, update); err != nil {
			return nil, err
		}
		table, err := s.replica.LoadSiteTable()
		if err != nil {
			return nil, err
		}
		known = table.GetStore(caller.Site, caller.Name)
		s.health.RecordStoreReport(known.GetId()) // A new store had no ID above.
	}
	response.InstanceEpoch, response.UnconfirmedLogIndexes = update.InstanceEpoch, map[uint64]uint64{}
	for _, disk := range known.GetDisks() {
		if disk.UnconfirmedLogIndex != 0 {
			response.UnconfirmedLogIndexes[disk.Id] = disk.UnconfirmedLogIndex
		}
	}
	for _, disk := range request.Disks {
		if placement.IsDiskRemoved(known, disk.Id) {
			response.RemovedDiskIds = append(response.RemovedDiskIds, disk.Id)
		}
	}
	return response, nil
}

func (s *service) newReportResponse(
	state local.Snapshot, siteName string, known *pb.StorageStore,
) (*pb.ReportStoreResponse, error) {
	header, err := keyspace.GetHeader(state)
	if err != nil {
		return nil, err
	}
	deletions, err := stripestate.ListStoreDeletions(state, state.Table.GetSite(siteName), known, 1)
	response := &pb.ReportStoreResponse{
		HasDeletions:    len(deletions) > 0 && len(s.replica.GetMismatches()) == 0,
		RestoreLogIndex: stripestate.GetRestoreLogIndex(header.Restores),

		IsRestoreReleased: stripestate.GetLastRestore(header.Restores).GetIsReleased(),
	}
	for _, site := range state.Table.Sites {
		for _, store := range site.Stores {
			response.DamageLogIndex = max(response.DamageLogIndex, store.DamageLogIndex)
		}
	}
	return response, err
}

func validateReport(request *pb.ReportStoreRequest) error {
	if _, _, err := net.SplitHostPort(request.Address); err != nil || len(request.Address) > maxReportTextSize {
		return errcode.New(errcode.Invalid, "store address %.100q is not HOST:PORT", request.Address)
	}
	if len(request.PublicKey) != ed25519.PublicKeySize {
		return errcode.New(errcode.Invalid, "public_key has %d bytes; expected %d", len(request.PublicKey), ed25519.PublicKeySize)
	}
	if len(request.Disks) > stripestate.MaxDisksPerStore {
		return errcode.New(errcode.Invalid, "the report has %d disks; the maximum is %d", len(request.Disks), stripestate.MaxDisksPerStore)
	}
	for i, disk := range request.Disks {
		if len(disk.Path) > maxReportTextSize {
			return errcode.New(errcode.Invalid, "disk path %.100q is longer than %d bytes", disk.Path, maxReportTextSize)
		}
		for _, other := range request.Disks[:i] {
			if disk.Id != 0 && other.Id == disk.Id && !disk.Failed && !other.Failed {
				return errcode.New(errcode.Invalid, "disks %q and %q have the same ID %d", other.Path, disk.Path, disk.Id)
			}
		}
	}
	return nil
}

// newStoreUpdate returns the working disks of a report, without the changes that do not matter:
// free space counts only as full or not, and capacity only when it moves by a twentieth.
func newStoreUpdate(name string, known *pb.StorageStore, request *pb.ReportStoreRequest) *pb.StorageStore {
	update := &pb.StorageStore{Name: name, Address: request.Address, PublicKey: request.PublicKey}
	for _, report := range request.Disks {
		if report.Failed || report.Id == 0 || placement.IsDiskRemoved(known, report.Id) {
			continue
		}
		knownDisk := placement.GetDisk(known, report.Id)
		reserveBytes, capacityBytes := getFreeReserve(report), knownDisk.GetCapacityBytes()
		if knownDisk.GetFull() {
			reserveBytes *= 2
		}
		if max(capacityBytes, report.CapacityBytes)-min(capacityBytes, report.CapacityBytes) > capacityBytes/20 {
			capacityBytes = report.CapacityBytes
		}
		update.Disks = append(update.Disks, &pb.StorageDisk{
			Id: report.Id, Path: report.Path, CapacityBytes: capacityBytes,
			Full: report.FreeBytes < reserveBytes || report.Slow, Slow: report.Slow,
			AttachmentId: report.AttachmentId, UnconfirmedLogIndex: report.ReconciledLogIndex,
		})
	}
	return update
}

func getFreeReserve(report *pb.DiskReport) uint64 {
	return min(maxFreeReserveBytes, report.CapacityBytes/20)
}

func isStoreChanged(known, update *pb.StorageStore) bool {
	if known == nil || known.Down && !known.Unreadable ||
		known.Address != update.Address || !slices.Equal(known.PublicKey, update.PublicKey) {
		return true
	}
	for _, disk := range update.Disks {
		knownDisk := placement.GetDisk(known, disk.Id)
		if knownDisk == nil || knownDisk.Failed || knownDisk.Path != disk.Path || knownDisk.UnusableBytes != disk.UnusableBytes ||
			knownDisk.CapacityBytes != disk.CapacityBytes || knownDisk.Full != disk.Full || knownDisk.Slow != disk.Slow {
			return true
		}
		isConfirmation := disk.UnconfirmedLogIndex != 0 && disk.UnconfirmedLogIndex == knownDisk.UnconfirmedLogIndex
		if isConfirmation || disk.AttachmentId != 0 && disk.AttachmentId != knownDisk.AttachmentId {
			return true
		}
	}
	return slices.ContainsFunc(known.Disks, func(disk *pb.StorageDisk) bool { return !disk.Failed && placement.GetDisk(update, disk.Id) == nil })
}

// ListDeletions implements pb.DurabilityServer. It lists nothing while replicas differ.
func (s *service) ListDeletions(ctx context.Context, request *pb.ListDeletionsRequest) (*pb.FragmentDeletions, error) {
	caller, err := transport.RequirePeer(ctx, principal.RoleStore)
	if err != nil {
		return nil, err
	}
	state, err := s.replica.OpenCurrentSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	defer state.Close()
	if len(s.replica.GetMismatches()) > 0 {
		return &pb.FragmentDeletions{LogIndex: state.AppliedIndex}, nil
	}
	site, store := state.Table.GetSite(caller.Site), state.Table.GetStore(caller.Site, caller.Name)
	if request.DiskId != 0 && store != nil {
		store = &pb.StorageStore{Id: store.Id, Disks: []*pb.StorageDisk{{Id: request.DiskId}}}
	}
	deletions, err := stripestate.ListStoreDeletionsAfter(state, site, store, request.AfterStripeIds, stripestate.MaxDeletionBatchSize)
	return &pb.FragmentDeletions{Deletions: deletions, LogIndex: state.AppliedIndex}, err
}

// ConfirmDeletions implements pb.DurabilityServer.
func (s *service) ConfirmDeletions(ctx context.Context, request *pb.FragmentDeletions) (*pb.Empty, error) {
	caller, err := transport.RequirePeer(ctx, principal.RoleStore)
	if err != nil || len(request.Deletions) == 0 {
		return &pb.Empty{}, err
	}
	_, _, err = s.replica.ProposeCommand(ctx, &pb.DurabilityCommand{Command: &pb.DurabilityCommand_ConfirmDeletions{
		ConfirmDeletions: &pb.ConfirmDeletionsCommand{Site: caller.Site, Store: caller.Name, Deletions: request.Deletions},
	}})
	return &pb.Empty{}, err
}
