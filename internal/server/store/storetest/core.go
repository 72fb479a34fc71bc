// Package storetest provides an in-memory core for tests of stores and of their writers.
package storetest

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"maps"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// ReadableName is the only name through which Core authorizes reads.
const ReadableName = "readable"

// Core serves the write protocol and read authorization. It places groups on the first sites in
// name order that are not avoided, and checks each commit's signatures, generations and hashes.
type Core struct {
	pb.UnimplementedDurabilityServer
	mutex sync.Mutex
	state State
}

// State is everything that a Core knows.
type State struct {
	Layout    *pb.Layout
	PublicKey []byte
	LogIndex  uint64
	// Reports, Addresses and Deletions are by site. An address overrides the reported one.
	Reports   map[string]*pb.ReportStoreRequest
	Addresses map[string]string
	Deletions map[string][]*pb.FragmentDeletion
	Stripes   map[uint64]*pb.Stripe
	Items     map[uint64][]*pb.PackItem
	Writer    *pb.Subject
	Restores  []*pb.MetadataRestore
	// UnconfirmedLogIndexes is in the response to every report.
	UnconfirmedLogIndexes map[uint64]uint64
	RemovedDiskIDs        []uint64
	// ListsStoreGroups enables ListStoreGroups. Without it, stores run no reconciliation and no scrub.
	ListsStoreGroups bool
	// PostponesTrailers is in its response.
	PostponesTrailers bool
	// StaleGroupIndexes is the answer to the next commit.
	StaleGroupIndexes                                []uint32
	ReassignmentCount, AbortCount, EndedSessionCount int
	// StripeReadCounts has the calls of GetStripe, by stripe ID.
	StripeReadCounts map[uint64]int
}

// NewCore registers a Core that reserves stripes of layout.
func NewCore(registrar grpc.ServiceRegistrar, layout *pb.Layout, publicKey []byte) *Core {
	core := &Core{state: State{
		Layout: layout, PublicKey: publicKey, Reports: map[string]*pb.ReportStoreRequest{}, Addresses: map[string]string{},
		Deletions: map[string][]*pb.FragmentDeletion{}, Stripes: map[uint64]*pb.Stripe{}, Items: map[uint64][]*pb.PackItem{},
		StripeReadCounts: map[uint64]int{},
	}}
	pb.RegisterDurabilityServer(registrar, core)
	pb.RegisterCatalogServer(registrar, catalog{core: core})
	pb.RegisterRepairServer(registrar, repair{core: core})
	return core
}

// Update calls change with exclusive access to the state.
func (c *Core) Update(change func(*State)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change(&c.state)
}

// Query returns the result of calling get with exclusive access to the state.
func Query[T any](core *Core, get func(*State) T) (result T) {
	core.Update(func(state *State) { result = get(state) })
	return result
}

// handleCall runs one call, and copies its response out of the state.
func handleCall[Response proto.Message](ctx context.Context, c *Core, call func(state *State, caller *pb.Subject) (Response, error)) (response Response, err error) {
	peer, err := transport.RequirePeer(ctx)
	if err == nil {
		c.Update(func(state *State) {
			response, err = call(state, transport.ToSubject(peer))
			response = proto.CloneOf(response)
		})
	}
	return response, err
}

// PlaceGroup returns a new generation of a group on the first working disks of site, or nil if it
// has too few.
func (s *State) PlaceGroup(site string) *pb.Group {
	s.LogIndex++
	group := &pb.Group{Site: site, Store: "store", Generation: s.LogIndex, StoreAddress: s.Reports[site].GetAddress()}
	if address := s.Addresses[site]; address != "" {
		group.StoreAddress = address
	}
	for _, disk := range s.Reports[site].GetDisks() {
		if !disk.GetFailed() {
			group.Fragments = append(group.Fragments, &pb.Fragment{DiskId: disk.GetId()})
		}
		if len(group.Fragments) > int(s.Layout.GetDataFragmentCount()) {
			return group
		}
	}
	return nil
}

// placeElsewhere places a group at a site that has none of stripe and is not in excludedSites.
func (s *State) placeElsewhere(stripe *pb.Stripe, excludedSites []string) *pb.Group {
	for _, site := range slices.Sorted(maps.Keys(s.Reports)) {
		if !slices.Contains(excludedSites, site) && !slices.ContainsFunc(stripe.Groups, func(group *pb.Group) bool { return group.GetSite() == site }) {
			if group := s.PlaceGroup(site); group != nil {
				return group
			}
		}
	}
	return nil
}

// RetireGroup lists the fragments of one group for deletion.
func (s *State) RetireGroup(stripe *pb.Stripe, groupIndex uint32) {
	s.LogIndex++
	group := stripe.GetGroups()[groupIndex]
	for _, fragment := range group.GetFragments() {
		s.Deletions[group.GetSite()] = append(s.Deletions[group.GetSite()],
			&pb.FragmentDeletion{DiskId: fragment.GetDiskId(), StripeId: stripe.GetId(), Generation: group.GetGeneration(), GroupIndex: groupIndex, LogIndex: s.LogIndex})
	}
}

// ReportStore implements pb.DurabilityServer.
func (c *Core) ReportStore(ctx context.Context, request *pb.ReportStoreRequest) (*pb.ReportStoreResponse, error) {
	return handleCall(ctx, c, func(state *State, caller *pb.Subject) (*pb.ReportStoreResponse, error) {
		state.Reports[caller.GetSite()] = request
		return &pb.ReportStoreResponse{
			HasDeletions: len(state.Deletions[caller.GetSite()]) > 0, UnconfirmedLogIndexes: state.UnconfirmedLogIndexes,
			RemovedDiskIds: state.RemovedDiskIDs,
		}, nil
	})
}

// ListDeletions implements pb.DurabilityServer.
func (c *Core) ListDeletions(ctx context.Context, request *pb.ListDeletionsRequest) (*pb.FragmentDeletions, error) {
	return handleCall(ctx, c, func(state *State, caller *pb.Subject) (*pb.FragmentDeletions, error) {
		deletions := slices.DeleteFunc(slices.Clone(state.Deletions[caller.GetSite()]), func(deletion *pb.FragmentDeletion) bool {
			return deletion.StripeId <= request.AfterStripeIds[deletion.DiskId]
		})
		return &pb.FragmentDeletions{Deletions: deletions, LogIndex: state.LogIndex}, nil
	})
}

// ConfirmDeletions implements pb.DurabilityServer.
func (c *Core) ConfirmDeletions(ctx context.Context, request *pb.FragmentDeletions) (*pb.Empty, error) {
	return handleCall(ctx, c, func(state *State, caller *pb.Subject) (*pb.Empty, error) {
		for _, confirmed := range request.GetDeletions() {
			state.Deletions[caller.GetSite()] = slices.DeleteFunc(state.Deletions[caller.GetSite()],
				func(listed *pb.FragmentDeletion) bool { return proto.Equal(listed, confirmed) })
		}
		return &pb.Empty{}, nil
	})
}

// ReserveStripes implements pb.DurabilityServer for one payload size.
func (c *Core) ReserveStripes(ctx context.Context, request *pb.ReserveStripesRequest) (*pb.ReserveStripesResponse, error) {
	return handleCall(ctx, c, func(state *State, caller *pb.Subject) (*pb.ReserveStripesResponse, error) {
		state.LogIndex++
		stripe := &pb.Stripe{Id: state.LogIndex, FormatVersion: erasure.FormatVersion, Layout: state.Layout, PayloadSize: request.GetPayloadSizes()[0]}
		for range state.Layout.GetDataGroupCount() + erasure.GlobalParityCount {
			group := state.placeElsewhere(stripe, request.GetAvoidSites())
			if group == nil {
				group = state.placeElsewhere(stripe, nil)
			}
			if group == nil {
				return nil, errcode.New(errcode.Placement, "only %d sites can take a group", len(stripe.Groups))
			}
			stripe.Groups = append(stripe.Groups, group)
		}
		state.Stripes[stripe.Id], state.Writer = stripe, caller
		return &pb.ReserveStripesResponse{Stripes: []*pb.Stripe{stripe}, LogIndex: state.LogIndex, FederationPublicKey: state.PublicKey}, nil
	})
}

// ReassignGroups implements pb.DurabilityServer. Without another site, a group stays as it is.
func (c *Core) ReassignGroups(ctx context.Context, request *pb.ReassignGroupsRequest) (*pb.GetStripeResponse, error) {
	return handleCall(ctx, c, func(state *State, _ *pb.Subject) (*pb.GetStripeResponse, error) {
		stripe := state.Stripes[request.GetStripeId()]
		if stripe == nil {
			return nil, errcode.New(errcode.Conflict, "stripe %d is not reserved", request.GetStripeId())
		}
		for _, groupIndex := range request.GetGroupIndexes() {
			if group := state.placeElsewhere(stripe, request.GetAvoidSites()); group != nil {
				state.RetireGroup(stripe, groupIndex)
				stripe.Groups[groupIndex] = group
			} else if request.GetOptional() {
				return nil, errcode.New(errcode.Placement, "no other site can take group %d", groupIndex)
			}
			state.ReassignmentCount++
		}
		return &pb.GetStripeResponse{Stripe: stripe, LogIndex: state.LogIndex}, nil
	})
}

// CommitStripe implements pb.DurabilityServer.
func (c *Core) CommitStripe(ctx context.Context, request *pb.CommitStripeRequest) (*pb.CommitStripeResponse, error) {
	return handleCall(ctx, c, func(state *State, _ *pb.Subject) (*pb.CommitStripeResponse, error) {
		stripe := state.Stripes[request.GetStripeId()]
		if stripe == nil || len(request.GetAcknowledgements()) != len(stripe.Groups) {
			return nil, errcode.New(errcode.Conflict, "stripe %d is not reserved with %d groups", request.GetStripeId(), len(request.GetAcknowledgements()))
		}
		if stale := state.StaleGroupIndexes; len(stale) > 0 {
			state.StaleGroupIndexes = nil
			return &pb.CommitStripeResponse{StaleGroupIndexes: stale}, nil
		}
		var hashes [][]byte
		for groupIndex, acknowledgement := range request.GetAcknowledgements() {
			group := stripe.Groups[groupIndex]
			if acknowledgement.GetGeneration() != group.GetGeneration() ||
				!ed25519.Verify(state.Reports[group.GetSite()].GetPublicKey(), erasure.EncodeAcknowledgement(acknowledgement), acknowledgement.GetSignature()) {
				return nil, errcode.New(errcode.Invalid, "acknowledgement of group %d is not current or not signed", groupIndex)
			}
			group.Fragments = acknowledgement.GetFragments()
			for _, fragment := range group.Fragments {
				hashes = append(hashes, fragment.GetHash())
			}
		}
		if !slices.EqualFunc(hashes, request.GetFragmentHashes(), bytes.Equal) {
			return nil, errcode.New(errcode.Invalid, "acknowledged hashes of stripe %d differ from the writer's", stripe.Id)
		}
		state.LogIndex++
		stripe.State, stripe.PackCapsule, state.Items[stripe.Id] = pb.StripeState_STRIPE_STATE_COMMITTED, request.GetPackCapsule(), request.GetItems()
		return &pb.CommitStripeResponse{LogIndex: state.LogIndex}, nil
	})
}

// AbortStripe implements pb.DurabilityServer.
func (c *Core) AbortStripe(ctx context.Context, request *pb.AbortStripeRequest) (*pb.Empty, error) {
	return handleCall(ctx, c, func(state *State, _ *pb.Subject) (*pb.Empty, error) {
		stripe := state.Stripes[request.GetStripeId()]
		for groupIndex := range stripe.GetGroups() {
			state.RetireGroup(stripe, uint32(groupIndex))
		}
		delete(state.Stripes, request.GetStripeId())
		state.AbortCount++
		return &pb.Empty{}, nil
	})
}

// RenewSession implements pb.DurabilityServer. Sessions never expire.
func (c *Core) RenewSession(context.Context, *pb.SessionRequest) (*pb.Empty, error) {
	return &pb.Empty{}, nil
}

// EndSession implements pb.DurabilityServer by counting the call.
func (c *Core) EndSession(context.Context, *pb.SessionRequest) (*pb.Position, error) {
	c.Update(func(state *State) { state.EndedSessionCount++ })
	return &pb.Position{}, nil
}

// GetStripe implements pb.DurabilityServer.
func (c *Core) GetStripe(ctx context.Context, request *pb.GetStripeRequest) (*pb.GetStripeResponse, error) {
	return handleCall(ctx, c, func(state *State, _ *pb.Subject) (*pb.GetStripeResponse, error) {
		state.StripeReadCounts[request.GetStripeId()]++
		return &pb.GetStripeResponse{Stripe: state.Stripes[request.GetStripeId()], LogIndex: state.LogIndex, Writer: state.Writer, Restores: state.Restores}, nil
	})
}

type catalog struct {
	pb.UnimplementedCatalogServer
	core *Core
}

func (c catalog) Authorize(ctx context.Context, request *pb.AuthorizeRequest) (*pb.AuthorizeResponse, error) {
	return handleCall(ctx, c.core, func(state *State, _ *pb.Subject) (*pb.AuthorizeResponse, error) {
		if request.GetName() != ReadableName {
			return nil, errcode.New(errcode.Denied, "%q is not readable", request.GetName())
		}
		response := &pb.AuthorizeResponse{}
		if stripe := state.Stripes[request.GetStripeIds()[0]]; stripe != nil {
			response.Stripes = append(response.Stripes, stripe)
		}
		return response, nil
	})
}

type repair struct {
	pb.UnimplementedRepairServer
	core *Core
}

func (r repair) ListStoreGroups(
	ctx context.Context, request *pb.ListStoreGroupsRequest,
) (*pb.ListStoreGroupsResponse, error) {
	return handleCall(ctx, r.core, func(state *State, caller *pb.Subject) (*pb.ListStoreGroupsResponse, error) {
		if !state.ListsStoreGroups {
			return r.UnimplementedRepairServer.ListStoreGroups(ctx, request)
		}
		response := &pb.ListStoreGroupsResponse{LogIndex: state.LogIndex, PostponesTrailers: state.PostponesTrailers}
		for _, id := range slices.Sorted(maps.Keys(state.Stripes)) {
			stripe := state.Stripes[id]
			index := slices.IndexFunc(stripe.Groups, func(group *pb.Group) bool {
				return group.GetSite() == caller.GetSite()
			})
			if id > request.GetStartAfter() && index >= 0 && stripe.State == pb.StripeState_STRIPE_STATE_COMMITTED {
				group := &pb.StoreGroup{Stripe: stripe, GroupIndex: uint32(index), Group: stripe.Groups[index]}
				response.Groups = append(response.Groups, group)
			}
		}
		return response, nil
	})
}

// AcquireBandwidth never delays the caller.
func (repair) AcquireBandwidth(context.Context, *pb.AcquireBandwidthRequest) (*pb.AcquireBandwidthResponse, error) {
	return &pb.AcquireBandwidthResponse{}, nil
}
