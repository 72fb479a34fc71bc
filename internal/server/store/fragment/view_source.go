package fragment

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/once"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// CoreTimeout bounds a call to the cores, with its retries. It covers an election.
const CoreTimeout = 20 * time.Second

// ViewSource reads the durability log's state from the cores, and never goes back in it.
type ViewSource struct {
	Principal  principal.Principal
	Trust      *identity.Trust
	dialer     *transport.Dialer
	Durability pb.DurabilityClient
	Repair     pb.RepairClient
	History    *HistoryGuard
	lookups    stripeLookups
	// minLogIndex is the newest durability log index that any change to the disks has relied on, in
	// this run or an earlier one. Every view is at least that new. It is valid once ready is closed.
	minLogIndex atomic.Uint64
	ready       chan struct{}
	MarkReady   func()
}

// NewViewSource returns a source whose views wait until MarkReady is called.
func NewViewSource(runtime *node.Runtime) *ViewSource {
	s := &ViewSource{
		Principal: runtime.Principal, Trust: runtime.Trust, dialer: runtime.Dialer,
		Durability: pb.NewDurabilityClient(runtime.Core), Repair: pb.NewRepairClient(runtime.Core),
		History: loadHistoryGuard(runtime.State, runtime.Logger), ready: make(chan struct{}),
	}
	s.lookups.selectOtherCore = func() pb.DurabilityClient { return selectOtherCore(runtime) }
	s.MarkReady = sync.OnceFunc(func() { close(s.ready) })
	if runtime.Trust.IsAbandoned(s.History.state.FirstIndex) {
		s.History.state = historyState{}
	}
	s.Trust.ObserveLogIndex(s.History.state.FirstIndex)
	runtime.AddWarnings(s.History.listWarnings)
	return s
}

// GetMinLogIndex returns the log index that every later view has at least.
func (s *ViewSource) GetMinLogIndex() uint64 { return s.minLogIndex.Load() }

func (s *ViewSource) WaitUntilReady(ctx context.Context) error {
	select {
	case <-s.ready:
		return nil
	case <-ctx.Done():
		return errcode.New(errcode.Unavailable, "store %s has not reached a core since it started", s.Principal.GetAddress())
	}
}

func (s *ViewSource) RaiseMinLogIndex(logIndex uint64) {
	s.Trust.ObserveLogIndex(logIndex)
	for previous := s.minLogIndex.Load(); previous < logIndex && !s.minLogIndex.CompareAndSwap(previous, logIndex); {
		previous = s.minLogIndex.Load()
	}
}

// GetView returns a view that is at least as new as minLogIndex and as every earlier view.
func (s *ViewSource) GetView(ctx context.Context, stripeID, minLogIndex uint64) (*View, error) {
	view, err := s.requestView(ctx, &pb.GetStripeRequest{StripeId: stripeID, MinLogIndex: minLogIndex})
	if err == nil {
		view.getAgreed = once.NewValues(func() (*View, error) { return s.GetAgreedView(ctx, stripeID) })
	}
	return view, err
}

// GetLockedView is GetView for the holder of lock.
func (s *ViewSource) GetLockedView(ctx context.Context, lock *disk.StripeLock, stripeID, minLogIndex uint64) (*View, error) {
	view, err := s.GetView(ctx, stripeID, minLogIndex)
	if err == nil {
		view.Lock = lock
	}
	return view, err
}

// GetAgreedView is GetView for a caller that expects to remove a fragment.
func (s *ViewSource) GetAgreedView(ctx context.Context, stripeID uint64) (*View, error) {
	view, err := s.requestView(ctx, &pb.GetStripeRequest{StripeId: stripeID, RequireAgreement: true})
	if err == nil {
		view.getAgreed = func() (*View, error) { return view, nil }
	}
	return view, err
}

func (s *ViewSource) requestView(ctx context.Context, request *pb.GetStripeRequest) (*View, error) {
	ctx, cancel := context.WithTimeout(ctx, CoreTimeout)
	defer cancel()
	if err := s.WaitUntilReady(ctx); err != nil {
		return nil, err
	}
	stripeID := request.StripeId
	request.MinLogIndex = max(request.MinLogIndex, s.minLogIndex.Load())
	response, err := s.lookups.getStripe(ctx, s.Durability, request)
	if err != nil {
		return nil, err
	}
	usedIndex := max(response.GetLogIndex(), response.GetStripe().GetId())
	if err := s.History.followHistory(stripestate.GetRestoreLogIndex(response.GetRestores()), usedIndex); err != nil {
		return nil, err
	}
	s.RaiseMinLogIndex(response.GetLogIndex())
	view := &View{StripeID: stripeID, LogIndex: response.GetLogIndex(), Stripe: response.GetStripe(), Writer: response.GetWriter(), restores: response.GetRestores()}
	view.site, view.fragmentFormat, view.checkPlacedFragment = s.Principal.Site, s.GetFragmentFormat(), s.CheckPlacedFragment
	if len(response.SiblingStores) > 0 {
		view.refuseSiblingGroups = func(ctx context.Context, groupIndex int) error {
			return s.RefuseSiblingGroups(ctx, response.SiblingStores, stripeID, groupIndex)
		}
	}
	var groupIndexes []uint32
	for groupIndex, group := range view.Stripe.GetGroups() {
		if IsStoreOf(s.Principal, group) {
			view.Current, groupIndexes = &pb.GroupPlacement{GroupIndex: uint32(groupIndex), Group: group}, append(groupIndexes, uint32(groupIndex))
		}
	}
	for _, pending := range view.Stripe.GetPendingGroups() {
		if IsStoreOf(s.Principal, pending.GetGroup()) {
			view.Pending, groupIndexes = pending, append(groupIndexes, pending.GetGroupIndex())
		}
	}
	if groupIndexes = slices.Compact(groupIndexes); len(groupIndexes) > 1 {
		return nil, errcode.New(errcode.Placement, "groups %v of stripe %d are all placed at store %s", groupIndexes, stripeID, s.Principal.GetAddress())
	}
	return view, nil
}

func (s *ViewSource) IsReady() bool {
	select {
	case <-s.ready:
		return true
	default:
		return false
	}
}

func (s *ViewSource) ListGroups(ctx context.Context, startAfter uint64) ([]*pb.StoreGroup, error) {
	ctx, cancel := context.WithTimeout(ctx, CoreTimeout)
	defer cancel()
	response, err := s.Repair.ListStoreGroups(ctx, &pb.ListStoreGroupsRequest{StartAfter: startAfter})
	if err == nil {
		s.RaiseMinLogIndex(response.GetLogIndex())
	}
	return response.GetGroups(), err
}

// HasRoomForTrailers reports whether the site's pledge covers a trailer for each of its fragments.
func (s *ViewSource) HasRoomForTrailers(ctx context.Context) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, CoreTimeout)
	defer cancel()
	response, err := s.Repair.ListStoreGroups(ctx, &pb.ListStoreGroupsRequest{StartAfter: math.MaxInt64})
	return err == nil && !response.PostponesTrailers, err
}

// GetFragmentFormat returns the format of new fragment files.
func (s *ViewSource) GetFragmentFormat() erasure.FragmentFormat {
	if version.Decode(s.Trust.GetRegistry().GetFederationVersion()) >= version.V4 {
		return erasure.FragmentFormatWithTrailer
	}
	return erasure.FragmentFormatWithoutTrailer
}

// ReportDamage tells the core that the store cannot read its committed group. rowMask is that of pb.DamagedGroup.
func (s *ViewSource) ReportDamage(ctx context.Context, view *View, rowMask uint64) error {
	ctx, cancel := context.WithTimeout(ctx, CoreTimeout)
	defer cancel()
	_, err := s.Repair.ReportDamage(ctx, &pb.ReportDamageRequest{Groups: []*pb.DamagedGroup{{
		StripeId: view.StripeID, GroupIndex: view.Current.GetGroupIndex(), Generation: view.Current.GetGroup().GetGeneration(),
		RowMask: rowMask,
	}}})
	return err
}

// GetCountedLocation returns the store's committed group of a stripe, or nil if it has none of which the log counts
// any row as readable. It is linearizable.
func (s *ViewSource) GetCountedLocation(ctx context.Context, stripeID uint64) (*Location, error) {
	if _, err := s.ListGroups(ctx, math.MaxUint64); err != nil {
		return nil, err
	}
	view, err := s.GetView(ctx, stripeID, 0)
	if err != nil || view.GetCommitted() == nil {
		return nil, err
	}
	if group := view.Current.GetGroup(); group.GetDamaged() && group.GetDamagedRowMask() == 0 {
		return nil, nil
	}
	location, err := view.GetLocation(view.Current)
	return &location, err
}

// RefuseSiblingGroups fails unless every store of siblings confirms that it keeps no other group than groupIndex.
func (s *ViewSource) RefuseSiblingGroups(ctx context.Context, siblings []*pb.Group, stripeID uint64, groupIndex int) error {
	ctx, cancel := context.WithTimeout(ctx, CoreTimeout)
	defer cancel()
	for _, sibling := range siblings {
		connection, err := s.dialer.GetConnection(transport.GetStoreTarget(sibling), "")
		if err == nil {
			_, err = pb.NewStripeWitnessClient(connection).CheckKeptGroup(ctx,
				&pb.CheckKeptGroupRequest{StripeId: stripeID, GroupIndex: uint32(groupIndex)})
		}
		if err != nil {
			return errcode.New(errcode.Get(err), "store %q of this site: %w", sibling.Store, errcode.FromRPC(err))
		}
	}
	return nil
}
