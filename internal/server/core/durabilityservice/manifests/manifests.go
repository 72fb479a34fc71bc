package manifests

import (
	"context"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// StripePageSize keeps a page of default manifests near 1 MiB.
const StripePageSize = 200

// GetStripe implements pb.DurabilityServer. An agent sees only the stripes of its collections, and
// only it receives their items.
func (s *Service) GetStripe(ctx context.Context, request *pb.GetStripeRequest) (*pb.GetStripeResponse, error) {
	caller, err := transport.RequirePeer(ctx, principal.RoleStore, principal.RoleGateway, principal.RoleAgent)
	if err != nil {
		return nil, err
	}
	if request.IncludeItems && caller.Role != principal.RoleAgent {
		return nil, errcode.New(errcode.Denied, "role %s may not list the items of a stripe", caller.Role)
	}
	if err := s.replica.WaitApplied(ctx, raftgroup.Durability, request.MinLogIndex); err != nil {
		return nil, err
	}
	response, err := s.readStripe(ctx, caller, request)
	if err == nil && request.RequireAgreement {
		err = s.replica.WaitFullAgreement(ctx, raftgroup.Durability, response.LogIndex)
	}
	return response, err
}

func (s *Service) readStripe(ctx context.Context, caller principal.Principal, request *pb.GetStripeRequest) (*pb.GetStripeResponse, error) {
	state, err := s.replica.OpenSharedSnapshot()
	if err != nil {
		return nil, err
	}
	defer state.Close()
	header, err := keyspace.GetHeader(state)
	if err != nil {
		return nil, err
	}
	response := &pb.GetStripeResponse{LogIndex: state.AppliedIndex, Restores: header.Restores}
	if response.Stripe, err = stripestate.GetStripe(state, request.StripeId); response.Stripe == nil {
		return response, err
	}
	state.Table.Annotate(response.Stripe)
	if restore := stripestate.GetLastRestore(header.Restores); restore != nil {
		response.SiblingStores = listSiblingStores(state.Table, restore, response.Stripe, caller)
	}
	if response.Writer, err = s.GetOwnerAgent(ctx, response.Stripe); err != nil {
		return nil, err
	}
	if caller.Role == principal.RoleAgent && !caller.HasSameName(principal.FromSubject(response.Writer)) {
		return nil, errcode.New(errcode.Denied, "stripe %d belongs to another agent", request.StripeId)
	}
	if request.IncludeItems {
		err = stripestate.ScanPackItems(state, request.StripeId, func(item *pb.PackItem) error {
			response.Items = append(response.Items, item)
			return nil
		})
	}
	return response, err
}

// ListStripes implements pb.DurabilityServer. Each page is read from a new snapshot, so that a slow
// reader holds none.
func (s *Service) ListStripes(request *pb.ListStripesRequest, stream grpc.ServerStreamingServer[pb.StripePage]) error {
	if _, err := transport.RequirePeer(stream.Context(), principal.RoleAdmin); err != nil {
		return err
	}
	if err := s.replica.WaitLinearizable(stream.Context(), raftgroup.Durability); err != nil {
		return err
	}
	for startAfter := request.StartAfter; ; {
		page, err := s.readStripePage(startAfter)
		if err != nil || len(page.Stripes) == 0 {
			return err
		}
		if err := stream.Send(page); err != nil {
			return err
		}
		startAfter = page.Stripes[len(page.Stripes)-1].Id
	}
}

func (s *Service) readStripePage(startAfter uint64) (*pb.StripePage, error) {
	state, err := s.replica.OpenSnapshot()
	if err != nil {
		return nil, err
	}
	defer state.Close()
	page := &pb.StripePage{}
	return page, stripestate.ScanStripes(state, startAfter, func(stripe *pb.Stripe) error {
		state.Table.Annotate(stripe)
		if page.Stripes = append(page.Stripes, stripe); len(page.Stripes) == StripePageSize {
			return kv.ErrStopScan
		}
		return nil
	})
}

// GetOwnerAgent returns the agent that publishes the collection of stripe. If a restore has lost that collection, the
// result names no agent, and stores can still repair and check the stripe.
func (s *Service) GetOwnerAgent(ctx context.Context, stripe *pb.Stripe) (*pb.Subject, error) {
	collection, err := local.RetryIfStale(ctx, s.replica, func() (*pb.Collection, error) {
		return sharing.GetCollection(s.replica.GetReader(raftgroup.Access), stripe.CollectionId)
	}, raftgroup.Access)
	if errcode.Get(err) == errcode.NotFound {
		return &pb.Subject{Role: string(principal.RoleAgent)}, nil
	} else if err != nil {
		return nil, err
	}
	return transport.ToSubject(principal.Principal{Site: collection.AgentSite, Role: principal.RoleAgent, Name: collection.AgentName}), nil
}
