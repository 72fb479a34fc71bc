package federation

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// A restore that was a mistake is undone by resetting the cores that follow it. Its directory has a higher version
// than any of the surviving history, so whoever has cached it must be told to go back.

// findReplacementDirectory returns the applied directory if cachedVersion is of a later history, although a
// majority confirms this core's history and no peer follows another. Otherwise it returns nil.
func (s *service) findReplacementDirectory(cachedVersion uint64) *pb.Directory {
	if !raftgroup.IsLaterHistory(cachedVersion, s.replica.GetAppliedIndex(raftgroup.Access)) ||
		s.replica.GetStaleness(raftgroup.Access) >= maxDirectoryStaleness || s.replica.HasPeerWithOtherHistory() {
		return nil
	}
	directory, _ := membership.GetDirectory(s.replica.GetReader(raftgroup.Access)) // The caller asks again.
	return directory
}

// CheckHistory implements pb.HistoriesServer.
func (s *service) CheckHistory(_ context.Context, request *pb.CheckHistoryRequest) (*pb.CheckHistoryResponse, error) {
	return &pb.CheckHistoryResponse{Replacement: s.findReplacementDirectory(request.LogIndex)}, nil
}

// runHistoryChecks replaces this core's own cached directory, which restarts the node.
func (s *service) runHistoryChecks(ctx context.Context) {
	for range timing.Repeat(ctx, detectorInterval, timing.FixedDelay) {
		replacement := s.findReplacementDirectory(s.runtime.Trust.GetDirectory().GetVersion())
		if replacement == nil {
			replacement = s.findDirectoryOfLostSites(ctx)
		}
		if err := s.runtime.Trust.AbandonHistory(replacement); err != nil {
			s.runtime.Logger.Warn("cannot replace the directory of an undone restore", "error", err)
		}
	}
}

const lostSiteProbeInterval = 5 * time.Second

// minLostSiteCount sites must report the surviving history, because a single one may be stolen or have recovered alone.
const minLostSiteCount = 2

// findDirectoryOfLostSites is for an empty core whose cached directory counts the surviving history's sites as lost,
// so that it cannot catch up. It returns nil while any other site may still have a replica of the cached history.
func (s *service) findDirectoryOfLostSites(ctx context.Context) (replacement *pb.Directory) {
	cached := s.runtime.Trust.GetDirectory()
	if !raftgroup.IsLaterHistory(cached.GetVersion(), 0) || s.replica.GetAppliedIndex(raftgroup.Access) != 0 {
		return nil
	}
	for _, site := range cached.Sites {
		isPeer := site.Name != s.runtime.Principal.Site && site.State != pb.SiteState_SITE_STATE_LOST
		if isPeer && !s.hasLeftHistory(ctx, site, cached.Version) {
			return nil
		}
	}
	// Only a core with a majority answers ReturnSite.
	directories := s.askLostSites(ctx, func(ctx context.Context, peer pb.MembershipClient) (*pb.Directory, error) {
		return peer.ReturnSite(ctx, &pb.Empty{})
	})
	if len(directories) < min(minLostSiteCount, len(cached.Sites)-1) {
		return nil
	}
	for _, directory := range directories {
		if directory.Version > replacement.GetVersion() {
			replacement = directory
		}
	}
	return replacement
}

// askLostSites returns, by site, the answers of lost sites that are of an earlier history than the cached directory.
func (s *service) askLostSites(
	ctx context.Context, getDirectory func(context.Context, pb.MembershipClient) (*pb.Directory, error),
) map[string]*pb.Directory {
	ctx, cancel := context.WithTimeout(ctx, peerPollTimeout)
	defer cancel()
	cached, directories := s.runtime.Trust.GetDirectory(), map[string]*pb.Directory{}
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
			directory, err := getDirectory(ctx, pb.NewMembershipClient(connection))
			if err == nil && raftgroup.IsLaterHistory(cached.Version, directory.Version) {
				mutex.Lock()
				defer mutex.Unlock()
				directories[site.Name] = directory
			}
		})
	}
	calls.Wait()
	return directories
}

// runLostSiteProbes finds the lost sites that still follow an earlier history, since no Raft message reaches them.
func (s *service) runLostSiteProbes(ctx context.Context) {
	for range timing.Repeat(ctx, lostSiteProbeInterval, timing.FixedDelay) {
		directories := s.askLostSites(ctx, func(ctx context.Context, peer pb.MembershipClient) (*pb.Directory, error) {
			return peer.GetDirectory(ctx, &pb.GetDirectoryRequest{})
		})
		s.sitesWithEarlierHistory.Store(strings.Join(slices.Sorted(maps.Keys(directories)), ", "))
	}
}

func (s *service) listHistoryWarnings() []*pb.Warning {
	sites, _ := s.sitesWithEarlierHistory.Load().(string)
	if sites == "" {
		return nil
	}
	return []*pb.Warning{{Kind: "histories_differ", IsCritical: true, Message: "the cores of the lost sites " + sites +
		" run with a history from before the last 'fedstore core restore'; stop them, and run 'fedstore core reset' there"}}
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
	// The surviving history may count this site as lost, which leaves only the public calls.
	directory, err := pb.NewMembershipClient(connection).GetDirectory(ctx, &pb.GetDirectoryRequest{})
	return err == nil && raftgroup.IsLaterHistory(cachedVersion, directory.Version)
}
