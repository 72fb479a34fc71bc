// Package federation is the part of a core that manages the federation's sites and users. It serves
// the Membership service, feeds the registry to the node and its replica, and, at the leader of the
// access group, turns the silence of sites into site states and voter changes. It also activates a
// federation version once every site supports it.
package federation

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/revocations"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

const (
	// maxRegistryStaleness is the staleness of the access group past which a core asks other cores
	// for the registry.
	maxRegistryStaleness = 3 * time.Second
	// peerPollTimeout is how long it waits at one of them for a newer registry.
	peerPollTimeout = 2 * time.Second
)

// service implements pb.MembershipServer.
type service struct {
	pb.UnimplementedMembershipServer
	pb.UnimplementedReachabilityServer
	pb.UnimplementedHistoriesServer
	runtime      *node.Runtime
	replica      *consensus.Node
	releases     releaseTable
	admissions   admissionRecord
	reach        reachTable
	endorsements *endorsementService
	nodeReports  atomic.Pointer[[]nodeReport]
	// getBackupTime returns the zero time while the core has no backup.
	getBackupTime func() time.Time
	// sitesWithEarlierHistory is the string that runLostSiteProbes stores.
	sitesWithEarlierHistory atomic.Value
}

// New registers the Membership service and gives replica the cached registry. addReleases completes
// a status with the sites' releases and warnings.
func New(runtime *node.Runtime, replica *consensus.Node, getBackupTime func() time.Time,
) (_ node.Service, addReleases func(*pb.FederationStatus)) {
	s := &service{runtime: runtime, replica: replica, getBackupTime: getBackupTime}
	pb.RegisterMembershipServer(runtime.Server, s)
	pb.RegisterHistoriesServer(runtime.Server, s)
	pb.RegisterReachabilityServer(runtime.Server, s)
	runtime.Server.SetPublic(pb.Reachability_ExchangeAddresses_FullMethodName)
	runtime.AddWarnings(s.listAddressWarnings)
	runtime.Server.SetPublic(pb.Membership_GetDirectory_FullMethodName, pb.Membership_JoinSite_FullMethodName, pb.Membership_ReturnSite_FullMethodName)
	registerInstanceService(s)
	runtime.AddCollector(s.collectMetrics)
	runtime.AddHealthCheck(s.checkHealth)
	runtime.AddWarnings(s.listNodeWarnings)
	runtime.AddWarnings(s.listHistoryWarnings)
	pb.RegisterClockServer(runtime.Server, clockService{replica: replica})
	runtime.Server.SetPublic(pb.Clock_GetVoterTime_FullMethodName)
	runtime.AddWarnings(replica.ListReplicationWarnings)
	runtime.Trust.SetReplicaIndex(replica.GetAppliedIndex(raftgroup.Access))
	s.admissions.runtime = runtime
	s.admissions.restoreRegistry()
	s.endorsements = registerEndorsementService(runtime, func() bool {
		return replica.GetStaleness(raftgroup.Access) >= maxRegistryStaleness
	})
	replica.SetRegistry(runtime.Trust.GetRegistry())
	return s.runLoops, s.addReleases
}

func (s *service) runLoops(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() { s.feedReplica(ctx) })
	group.Go(func() { s.followPeers(ctx) })
	group.Go(func() { s.runHistoryChecks(ctx) })
	group.Go(func() { revocations.RepeatSaved(ctx, s.runtime, s.replica) })
	group.Go(func() { s.runLostSiteProbes(ctx) })
	group.Go(func() { s.runReachReports(ctx) })
	group.Go(func() { s.runAddressExchanges(ctx) })
	group.Go(func() { s.endorsements.runPasses(ctx) })
	group.Go(func() { s.runDetector(ctx) })
	group.Go(func() { s.runUpgrades(ctx) })
	group.Go(func() { s.runNodeProbes(ctx) })
	return s.followAccessState(ctx)
}

// followAccessState copies each applied registry to the node's Trust.
func (s *service) followAccessState(ctx context.Context) error {
	for ctx.Err() == nil {
		appliedIndex := s.replica.GetAppliedIndex(raftgroup.Access)
		registry, err := membership.GetRegistry(s.replica.GetReader(raftgroup.Access))
		if err == nil {
			s.runtime.Trust.Update(registry)
		} else if errcode.Get(err) != errcode.Unavailable {
			return err
		}
		if s.replica.WaitApplied(ctx, raftgroup.Access, appliedIndex+1) != nil {
			_ = timing.Sleep(ctx, detectorInterval)
		}
	}
	return nil
}

func (s *service) feedReplica(ctx context.Context) {
	for ctx.Err() == nil {
		changed := s.runtime.Trust.GetChangeSignal()
		registry := s.runtime.Trust.GetRegistry()
		s.admissions.recordRegistry(registry) // before the replica can make a new site a voter
		s.replica.SetRegistry(registry)
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// followPeers fetches the registry from other cores while the local replica is stale. The replica
// may be stale precisely because its registry is: the leader's site may have joined, or moved,
// while this core was down, or this site may have been lost.
func (s *service) followPeers(ctx context.Context) {
	for turn := 0; ctx.Err() == nil; turn++ {
		registry := s.runtime.Trust.GetRegistry()
		peer := registry.Sites[turn%len(registry.Sites)]
		if s.replica.GetStaleness(raftgroup.Access) < maxRegistryStaleness {
			_ = timing.Sleep(ctx, detectorInterval)
			continue
		}
		if peer.Name == s.runtime.Principal.Site || peer.State == pb.SiteState_SITE_STATE_LOST || s.pollPeer(ctx, peer) != nil {
			_ = timing.Sleep(ctx, detectorInterval/10)
		}
	}
}

// pollPeer waits for a newer registry at peer, or asks it to readmit this site if that is lost.
func (s *service) pollPeer(ctx context.Context, peer *pb.Site) error {
	ctx, cancel := context.WithTimeout(ctx, peerPollTimeout)
	defer cancel()
	connection, err := s.runtime.Dialer.GetConnection(transport.GetCoreTarget(peer), "")
	if err != nil {
		return err
	}
	client, trust := pb.NewMembershipClient(connection), s.runtime.Trust
	var registry *pb.SiteRegistry
	if own := trust.GetSite(s.runtime.Principal.Site); own.GetState() == pb.SiteState_SITE_STATE_LOST && !own.GetRetired() {
		registry, err = client.ReturnSite(ctx, &pb.Empty{})
	} else {
		registry, err = client.GetDirectory(ctx, &pb.GetDirectoryRequest{AfterVersion: trust.GetRegistry().Version})
	}
	if err != nil {
		return err
	}
	trust.Update(registry)
	if trust.IsAbandoned(registry.GetVersion()) {
		return errcode.New(errcode.Conflict, "site %q serves the site registry of an undone restore", peer.Name)
	}
	if trust.GetSite(s.runtime.Principal.Site).GetRetired() {
		s.runtime.Logger.Warn("this site has left or was declared lost, so other sites refuse its nodes; run 'fedstore site resume' to return")
	}
	return nil
}
