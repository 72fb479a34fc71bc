// Package suspension refuses what a restore of the metadata has suspended, and serves the confirmations.
//
// Every request to a core passes through one check. Agents, stores, key holders, S3 and the console ask a core for each
// read, so the check covers them too, whatever their release. Within one history a suspension only ends, so a stale
// replica can only refuse too much, and a refusal is repeated on linearizable state.
package suspension

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/cache"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

const (
	// consensusTimeout spans an election.
	consensusTimeout      = 10 * time.Second
	maxCachedItemSetCount = 1 << 12
)

type service struct {
	pb.UnimplementedSuspensionServer
	replica  *consensus.Node
	registry atomic.Pointer[cachedRegistry]
	// confirmedNames has a key for each name that neither is suspended nor draws on a suspended collection.
	confirmedNames sync.Map

	mutex sync.Mutex
	// emptyItemSets has the results of isItemSetEmpty.
	emptyItemSets *cache.Cache[itemSet, bool]
}

// cachedRegistry is at least as new as appliedIndex.
type cachedRegistry struct {
	*pb.SiteRegistry
	appliedIndex uint64
}

// Register makes server check every request against replica, and serve pb.SuspensionServer.
func Register(server *transport.Server, replica *consensus.Node) {
	s := &service{replica: replica, emptyItemSets: cache.New[itemSet, bool](maxCachedItemSetCount)}
	pb.RegisterSuspensionServer(server, s)
	server.SetRequestCheck(s.checkRequest)
}

func (s *service) getRegistry() (*pb.SiteRegistry, error) {
	appliedIndex := s.replica.GetAppliedIndex(raftgroup.Access)
	if cached := s.registry.Load(); cached != nil && cached.appliedIndex == appliedIndex {
		return cached.SiteRegistry, nil
	}
	registry, err := membership.GetRegistry(s.replica.GetReader(raftgroup.Access))
	if err == nil {
		s.registry.Store(&cachedRegistry{registry, appliedIndex})
	}
	return registry, err
}

func (s *service) waitLinearizable(ctx context.Context, groups ...raftgroup.ID) error {
	ctx, cancel := context.WithTimeout(ctx, consensusTimeout)
	defer cancel()
	for _, group := range groups {
		if err := s.replica.WaitLinearizable(ctx, group); err != nil {
			return err
		}
	}
	return nil
}

// isRestored reports whether the access log continues a restore. If so, the replica has its state.
func (s *service) isRestored(ctx context.Context) (bool, error) {
	if appliedIndex := s.replica.GetAppliedIndex(raftgroup.Access); appliedIndex != 0 {
		return raftgroup.IsLaterHistory(appliedIndex, 0), nil
	}
	// The handler would wait for the state, and then serve it unchecked.
	readContext, cancel := context.WithTimeout(ctx, consensusTimeout)
	defer cancel()
	readIndex, err := s.replica.GetReadIndex(readContext, raftgroup.Access)
	if err != nil || !raftgroup.IsLaterHistory(readIndex, 0) {
		return false, err
	}
	return true, s.waitLinearizable(ctx, raftgroup.Access)
}

// call is one request of an authenticated caller.
type call struct {
	// subject is the caller, or the principal for whom a node calls.
	caller, subject principal.Principal
	exemptions      exemptions
	references
}

// checkRequest implements transport.RequestCheck.
func (s *service) checkRequest(
	ctx context.Context, caller principal.Principal, fullMethodName string, request proto.Message,
) error {
	c := call{caller: caller, subject: caller}
	if subject := findSubject(request); subject != nil {
		c.subject = principal.FromSubject(subject)
	} else if createsCredentials(request) {
		c.subject = principal.Principal{Site: caller.Site, Role: principal.RoleUser}
	}
	if c.subject.Role.IsSiteNode() && caller.Role.IsSiteNode() {
		return nil
	}
	c.exemptions = getExemptions(fullMethodName, request)
	isOperatorCall := caller.Role == principal.RoleAdmin && c.exemptions == ignoresAll
	if isOperatorCall && s.replica.GetAppliedIndex(raftgroup.Access) == 0 {
		return nil // An empty core must be administered without a majority.
	}
	isRestored, err := s.isRestored(ctx)
	if err != nil || !isRestored && caller.History == c.subject.History && caller.History == (principal.HistoryID{}) {
		return err
	}
	// An administrator reads no data, and the names in its requests are those of users and nodes.
	if c.exemptions&ignoresNames == 0 && c.subject.Role != principal.RoleAdmin {
		c.references = findReferences(request)
	}
	if s.checkCall(ctx, &c) == nil {
		return nil
	}
	groups := []raftgroup.ID{raftgroup.Access}
	if len(c.stripeIDs) > 0 {
		groups = append(groups, raftgroup.Durability)
	}
	if err := s.waitLinearizable(ctx, groups...); err != nil {
		return err
	}
	return s.checkCall(ctx, &c)
}

// checkCall reads the local replica.
func (s *service) checkCall(ctx context.Context, c *call) error {
	registry, err := s.getRegistry()
	if err != nil {
		return err
	}
	err = checkPrincipal(registry, c.caller, c.exemptions)
	if err != nil && c.caller.Role == principal.RoleAgent {
		// An agent repeats the call until it is confirmed, and its readers turn to the durable copy.
		return errcode.New(errcode.Unavailable, "%s", err.Error())
	}
	if err := cmp.Or(err, checkPrincipal(registry, c.subject, c.exemptions)); err != nil || registry.History == nil {
		return err
	}
	check := nameCheck{service: s, call: c, reader: s.replica.GetReader(raftgroup.Access), history: registry.History}
	return check.checkReferences(ctx)
}

func checkPrincipal(registry *pb.SiteRegistry, subject principal.Principal, exempt exemptions) error {
	if err := principal.VerifyHistory(registry, subject); err != nil || exempt&ignoresSite != 0 {
		return err
	}
	return principal.VerifySiteConfirmed(membership.FindSite(registry, subject.Site), subject)
}
