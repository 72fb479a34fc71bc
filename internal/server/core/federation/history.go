package federation

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// A restore that was a mistake is undone by resetting the cores that follow it. Its registry has a higher version
// than any of the surviving history, so whoever has cached it must be told to go back.

// findReplacementRegistry returns the applied registry if cachedVersion is of a later history, although a
// majority confirms this core's history and no peer follows another. Otherwise it returns nil.
func (s *service) findReplacementRegistry(cachedVersion uint64) *pb.SiteRegistry {
	if !raftgroup.IsLaterHistory(cachedVersion, s.replica.GetAppliedIndex(raftgroup.Access)) ||
		s.replica.GetStaleness(raftgroup.Access) >= maxRegistryStaleness || s.replica.HasPeerWithOtherHistory() {
		return nil
	}
	registry, _ := membership.GetRegistry(s.replica.GetReader(raftgroup.Access)) // The caller asks again.
	return registry
}

// CheckHistory implements pb.HistoriesServer.
func (s *service) CheckHistory(_ context.Context, request *pb.CheckHistoryRequest) (*pb.CheckHistoryResponse, error) {
	return &pb.CheckHistoryResponse{Replacement: s.findReplacementRegistry(request.LogIndex)}, nil
}

// runHistoryChecks replaces this core's own cached registry, which restarts the node.
func (s *service) runHistoryChecks(ctx context.Context) {
	for range timing.Repeat(ctx, detectorInterval, timing.FixedDelay) {
		replacement := s.findReplacementRegistry(s.runtime.Trust.GetRegistry().GetVersion())
		if replacement == nil {
			replacement = s.findRegistryOfLostSites(ctx)
		}
		if replacement == nil {
			replacement = s.findRegistryOfOwnReplica(ctx)
		}
		if err := s.runtime.Trust.AbandonHistory(replacement); err != nil {
			s.runtime.Logger.Warn("cannot replace the site registry of an undone restore", "error", err)
		}
	}
}

const lostSiteProbeInterval = 5 * time.Second

// minLostSiteCount sites must report the surviving history, because a single one may be stolen or have recovered alone.
const minLostSiteCount = 2

// findRegistryOfLostSites is for an empty core whose cached registry counts the surviving history's sites as lost,
// so that it cannot catch up. It returns nil while any other site may still have a replica of the cached history.
func (s *service) findRegistryOfLostSites(ctx context.Context) (replacement *pb.SiteRegistry) {
	cached := s.runtime.Trust.GetRegistry()
	if !raftgroup.IsLaterHistory(cached.GetVersion(), 0) || s.replica.GetAppliedIndex(raftgroup.Access) != 0 || !s.havePeersLeftHistory(ctx, cached) {
		return nil
	}
	// Only a core with a majority answers ReturnSite.
	registries := s.askLostSites(ctx, func(ctx context.Context, peer pb.MembershipClient) (*pb.SiteRegistry, error) {
		return peer.ReturnSite(ctx, &pb.Empty{})
	})
	if len(registries) < min(minLostSiteCount, len(cached.Sites)-1) {
		return nil
	}
	for _, registry := range registries {
		if registry.Version > replacement.GetVersion() {
			replacement = registry
		}
	}
	return replacement
}

// findRegistryOfOwnReplica is for a core whose replica precedes the cached registry, which counts sites as lost and so
// can prevent their majority. It returns nil while any site that is not lost may still have a replica of the cached history.
func (s *service) findRegistryOfOwnReplica(ctx context.Context) *pb.SiteRegistry {
	cached, appliedIndex := s.runtime.Trust.GetRegistry(), s.replica.GetAppliedIndex(raftgroup.Access)
	hasLostSite := slices.ContainsFunc(cached.Sites, func(site *pb.Site) bool { return site.State == pb.SiteState_SITE_STATE_LOST })
	if appliedIndex == 0 || !raftgroup.IsLaterHistory(cached.Version, appliedIndex) || !hasLostSite || !s.havePeersLeftHistory(ctx, cached) {
		return nil
	}
	registry, _ := membership.GetRegistry(s.replica.GetReader(raftgroup.Access)) // The caller asks again.
	return registry
}

// havePeersLeftHistory reports whether hasLeftHistory is true of every other site that cached does not count as lost.
func (s *service) havePeersLeftHistory(ctx context.Context, cached *pb.SiteRegistry) bool {
	return !slices.ContainsFunc(cached.Sites, func(site *pb.Site) bool {
		isPeer := site.Name != s.runtime.Principal.Site && site.State != pb.SiteState_SITE_STATE_LOST
		return isPeer && !s.hasLeftHistory(ctx, site, cached.Version)
	})
}

// askLostSites returns, by site, the answers of lost sites that are of an earlier history than the cached registry.
func (s *service) askLostSites(
	ctx context.Context, getRegistry func(context.Context, pb.MembershipClient) (*pb.SiteRegistry, error),
) map[string]*pb.SiteRegistry {
	ctx, cancel := context.WithTimeout(ctx, peerPollTimeout)
	defer cancel()
	cached, registries := s.runtime.Trust.GetRegistry(), map[string]*pb.SiteRegistry{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, site := range cached.Sites {
		if site.State != pb.SiteState_SITE_STATE_LOST || site.Expelled || !raftgroup.IsLaterHistory(cached.Version, 0) {
			continue
		}
		calls.Go(func() {
			connection, err := s.runtime.Dialer.GetConnection(transport.GetCoreTarget(site), "")
			if err != nil {
				return
			}
			registry, err := getRegistry(ctx, pb.NewMembershipClient(connection))
			if err == nil && raftgroup.IsLaterHistory(cached.Version, registry.Version) {
				mutex.Lock()
				defer mutex.Unlock()
				registries[site.Name] = registry
			}
		})
	}
	calls.Wait()
	return registries
}

// runLostSiteProbes finds the lost sites that still follow an earlier history, since no Raft message reaches them.
func (s *service) runLostSiteProbes(ctx context.Context) {
	for range timing.Repeat(ctx, lostSiteProbeInterval, timing.FixedDelay) {
		registries := s.askLostSites(ctx, func(ctx context.Context, peer pb.MembershipClient) (*pb.SiteRegistry, error) {
			return peer.GetDirectory(ctx, &pb.GetDirectoryRequest{})
		})
		s.sitesWithEarlierHistory.Store(strings.Join(slices.Sorted(maps.Keys(registries)), ", "))
	}
}

func (s *service) listHistoryWarnings() []*pb.Warning {
	sites, _ := s.sitesWithEarlierHistory.Load().(string)
	if sites == "" {
		return nil
	}
	return []*pb.Warning{{Kind: "histories_differ", IsCritical: true, Message: "the cores of the lost sites " + sites +
		" run with a history from before the last 'fedstore core restore'; stop them, and run 'fedstore core reset' there" +
		consensus.UndoAdvice}}
}

// hasLeftHistory reports whether the core of site answers, and is empty or follows a history before cachedVersion.
func (s *service) hasLeftHistory(ctx context.Context, site *pb.Site, cachedVersion uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, peerPollTimeout)
	defer cancel()
	connection, err := s.runtime.Dialer.GetConnection(transport.GetCoreTarget(site), "")
	if err != nil {
		return false
	}
	status, _ := pb.NewReplicaAdministrationClient(connection).GetReplicaStatus(ctx, &pb.ReplicaStatusRequest{})
	if len(status.GetGroups()) > 0 {
		return raftgroup.IsLaterHistory(cachedVersion, status.Groups[raftgroup.Access].AppliedIndex)
	}
	// The peer's registry may count this site as lost, which leaves only the public calls.
	peer := pb.NewMembershipClient(connection)
	registry, err := peer.GetDirectory(ctx, &pb.GetDirectoryRequest{})
	if err != nil || raftgroup.IsLaterHistory(cachedVersion, registry.Version) {
		return err == nil
	}
	if membership.FindSite(registry, s.runtime.Principal.Site).GetState() != pb.SiteState_SITE_STATE_LOST {
		return false
	}
	_, err = peer.ReturnSite(ctx, &pb.Empty{})
	return err != nil && errcode.Get(err) == errcode.NotFound
}
