package durabilityservice

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/health"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

const (
	maxProblemCount  = 100
	progressInterval = time.Second
)

// GetStorageSites implements pb.StorageMaintenanceServer.
func (s *service) GetStorageSites(ctx context.Context, _ *pb.Empty) (*pb.StorageSites, error) {
	if _, err := transport.RequirePeer(ctx, principal.RoleAdmin, principal.RoleGateway); err != nil {
		return nil, err
	}
	if err := s.replica.CatchUp(ctx); err != nil {
		return nil, err
	}
	table, err := s.replica.LoadSiteTable()
	if err != nil {
		return nil, err
	}
	return &pb.StorageSites{Sites: table.Sites}, nil
}

// ChangeDisk implements pb.StorageMaintenanceServer.
func (s *service) ChangeDisk(ctx context.Context, request *pb.ChangeDiskCommand) (*pb.Empty, error) {
	caller, err := transport.RequirePeer(ctx, principal.RoleAdmin)
	if err != nil {
		return nil, err
	}
	if request.Site != caller.Site {
		return nil, errcode.New(errcode.Denied, "an administrator of %s cannot change a disk of site %.80q", caller.Site, request.Site)
	}
	if request.IsErased {
		return &pb.Empty{}, s.confirmErasure(ctx, caller.Site, request.DiskId)
	}
	return &pb.Empty{}, s.changeDisk(ctx, request)
}

// confirmErasure confirms the queued deletions of a removed disk.
func (s *service) confirmErasure(ctx context.Context, siteName string, diskID uint64) error {
	for {
		state, err := s.replica.OpenCurrentSnapshot(ctx)
		if err != nil {
			return err
		}
		command, err := stripestate.PlanErasureConfirmation(state, state.Table.GetSite(siteName), diskID)
		state.Close()
		if err != nil {
			return err
		}
		if command == nil {
			s.logger.Info("an administrator has attested the erasure of a disk", "site", siteName, "disk_id", diskID)
			return nil
		}
		if err := s.replica.ProposeAndApply(ctx, command); err != nil {
			return err
		}
	}
}

func (s *service) changeDisk(ctx context.Context, command *pb.ChangeDiskCommand) error {
	_, _, err := s.replica.ProposeCommand(ctx, &pb.DurabilityCommand{Command: &pb.DurabilityCommand_ChangeDisk{ChangeDisk: command}})
	return err
}

// DeclareStoreLost implements pb.StorageMaintenanceServer. It gives the site's core time to notice a store
// that has only just stopped.
func (s *service) DeclareStoreLost(ctx context.Context, request *pb.DeclareStoreLostRequest) (*pb.Empty, error) {
	caller, err := transport.RequirePeer(ctx, principal.RoleAdmin)
	if err != nil {
		return nil, err
	}
	start := time.Now()
	for range timing.Repeat(ctx, controlInterval, timing.Immediately) {
		state, err := s.replica.OpenCurrentSnapshot(ctx)
		if err != nil {
			return nil, err
		}
		state.Close()
		// A store that other sites cannot read is down too, but its next report would undo the declaration.
		switch store := state.Table.GetStore(caller.Site, request.Name); {
		case store == nil:
			return nil, errcode.New(errcode.NotFound, "site %s has no store %.80q; 'fedstore disk list' shows the names",
				caller.Site, request.Name)
		case placement.IsStoreLost(store):
			return &pb.Empty{}, nil
		case store.Down && !s.health.IsStoreReporting(ctx, state.Table, store, time.Now()):
			return &pb.Empty{}, s.replica.UpdateStore(ctx, caller.Site, &pb.StorageStore{Name: store.Name, PublicKey: store.PublicKey})
		case time.Since(start) > 3*health.StoreTimeout:
			return nil, errcode.New(errcode.Conflict,
				"store %s@%s is not down; only one that has stopped reporting can be declared lost",
				store.Name, caller.Site)
		}
	}
	return nil, ctx.Err()
}

// CheckManifests implements pb.StorageMaintenanceServer.
func (s *service) CheckManifests(_ *pb.Empty, stream grpc.ServerStreamingServer[pb.CheckManifestsProgress]) error {
	if _, err := transport.RequirePeer(stream.Context(), principal.RoleAdmin); err != nil {
		return err
	}
	state, err := s.replica.OpenCurrentSnapshot(stream.Context())
	if err != nil {
		return err
	}
	defer state.Close()
	var (
		checker        = &durability.Checker{Reader: state}
		violationCount uint64
		problems       []string
		lastSend       time.Time
	)
	sendProgress := func() error {
		progress := &pb.CheckManifestsProgress{StripeCount: checker.StripeCount, ViolationCount: violationCount, Problems: problems}
		problems, lastSend = nil, time.Now()
		return stream.Send(progress)
	}
	checker.ReportViolation = func(problem string) {
		if violationCount++; violationCount <= maxProblemCount {
			problems = append(problems, problem)
		}
	}
	checker.ReportLostCopy = func(file *pb.FileVersion) {
		collection, _ := sharing.GetCollection(s.replica.GetReader(raftgroup.Access), file.CollectionId)
		name := cmp.Or(collection.GetName(), fmt.Sprint("collection ", file.CollectionId))
		checker.ReportViolation(fmt.Sprintf("the durable copy of %q, hash %x, is lost", name+":"+string(file.Path), file.Hash))
	}
	checker.ReportProgress = func() error {
		if time.Since(lastSend) < progressInterval {
			return nil
		}
		return sendProgress()
	}
	if err := checker.Run(); err != nil {
		return err
	}
	err = s.health.WaitUntilReady(stream.Context(), func() error { return s.checkStoredKeys(state) })
	if err != nil {
		checker.ReportViolation(err.Error())
	}
	err = s.replica.WaitFullAgreement(stream.Context(), raftgroup.Durability, state.AppliedIndex)
	if mismatches := s.replica.GetMismatches(); len(mismatches) > 0 {
		checker.ReportViolation("replicas differ from that of site " + s.site + ": " + consensus.FormatMismatches(mismatches))
	} else if err != nil {
		return err
	}
	return sendProgress()
}
