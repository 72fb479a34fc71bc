package federation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const (
	// upgradeInterval separates the probes of all sites while an activation is pending, and
	// releaseInterval otherwise.
	upgradeInterval = 2 * time.Second
	releaseInterval = 5 * time.Second
)

func (s *service) getActiveVersion() uint32 {
	return min(s.replica.GetActiveVersion(), version.Decode(s.runtime.Trust.GetRegistry().GetFederationVersion()))
}

func (s *service) runUpgrades(ctx context.Context) {
	for ctx.Err() == nil {
		if err := s.runUpgradePass(ctx); err != nil && ctx.Err() == nil {
			s.runtime.Logger.Info("the federation version was not activated", "error", err)
		}
		interval := releaseInterval
		if s.replica.GetVersion(raftgroup.Access) < version.Supported {
			interval = upgradeInterval
		}
		_ = timing.Sleep(ctx, interval)
	}
}

// runUpgradePass probes the sites that are not lost. If all their nodes support version.Supported, it
// ends this core's rollback. If all their cores have done that, the leader activates the version.
func (s *service) runUpgradePass(ctx context.Context) error {
	registry := s.runtime.Trust.GetRegistry()
	sites := slices.DeleteFunc(slices.Clone(registry.Sites), func(site *pb.Site) bool {
		return site.State == pb.SiteState_SITE_STATE_LOST
	})
	releases := make([]*pb.SiteRelease, len(sites))
	var probes sync.WaitGroup
	for i, site := range sites {
		probes.Go(func() {
			releases[i] = s.probeSite(ctx, site)
			s.releases.setRelease(site.Name, releases[i])
		})
	}
	probes.Wait()
	var blockers []string
	isPending := s.replica.GetVersion(raftgroup.Access) < version.Supported
	for i := 0; isPending && i < len(sites); i++ {
		if blocker := describeBlocker(transport.GetCoreTarget(sites[i]), releases[i].GetSupportedVersion()); blocker != "" {
			blockers = append(blockers, blocker)
		}
		blockers = append(blockers, releases[i].GetUpgradeBlockers()...)
	}
	isBlocked := len(blockers) > 0
	if isPending {
		blockers = append(blockers, describeRollbacks(sites, releases, isBlocked)...)
	}
	s.replica.SetUpgradeBlockers(blockers)
	s.releases.mutex.Lock()
	s.releases.blockers = blockers
	s.releases.mutex.Unlock()

	// A stale registry may lack a site that still runs the previous release.
	isCurrent := s.replica.GetStaleness(raftgroup.Access) < maxRegistryStaleness && s.runtime.Trust.GetRegistry() == registry
	if !isPending || isBlocked || !isCurrent {
		return nil
	}
	if s.replica.GetRollbackVersion() < version.Supported {
		s.runtime.Logger.Info("every site supports the next federation version; earlier releases no longer open this replica",
			"version", version.Supported)
		return s.replica.EndRollback()
	}
	if !s.replica.IsLeader(raftgroup.Access) || slices.ContainsFunc(releases, canRollBack) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, consensusTimeout)
	defer cancel()
	activation := &pb.ActivateVersionCommand{ExpectedRegistryVersion: registry.Version}
	return s.replica.Activate(ctx, &pb.AccessCommand{Command: &pb.AccessCommand_ActivateVersion{ActivateVersion: activation}})
}

func canRollBack(release *pb.SiteRelease) bool {
	return release.GetRollbackVersion() < version.Supported
}

// describeRollbacks names the sites that have ended their rollback if isBlocked, and otherwise those that have not.
func describeRollbacks(sites []*pb.Site, releases []*pb.SiteRelease, isBlocked bool) (descriptions []string) {
	for i, site := range sites {
		if isBlocked && !canRollBack(releases[i]) {
			descriptions = append(descriptions, fmt.Sprintf("%s can no longer go back to its previous release", site.Name))
		} else if !isBlocked && canRollBack(releases[i]) {
			descriptions = append(descriptions, fmt.Sprintf("the core of %s has yet to reach every site", site.Name))
		}
	}
	return descriptions
}
