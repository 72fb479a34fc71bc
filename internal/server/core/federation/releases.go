package federation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/peer"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/durability"
)

const (
	// nodeProbeTimeout is below siteProbeTimeout, which covers it and a round trip.
	nodeProbeTimeout = time.Second
	siteProbeTimeout = 3 * time.Second
)

// releaseTable holds what each site last reported, for `status`.
type releaseTable struct {
	mutex    sync.Mutex
	releases map[string]*pb.SiteRelease
	blockers []string
}

// setRelease returns the previous release of site.
func (t *releaseTable) setRelease(site string, release *pb.SiteRelease) *pb.SiteRelease {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.releases == nil {
		t.releases = map[string]*pb.SiteRelease{}
	}
	previous := t.releases[site]
	t.releases[site] = release
	return previous
}

func (s *service) addReleases(status *pb.FederationStatus) {
	s.releases.mutex.Lock()
	defer s.releases.mutex.Unlock()
	status.FederationVersion, status.UpgradeBlockers = s.getActiveVersion(), s.releases.blockers
	for _, site := range status.Sites {
		release := s.releases.releases[site.Name]
		site.Release, site.SupportedVersion = release.GetRelease(), release.GetSupportedVersion()
	}
}

// recordLostCore notes the version of a lost site's core, which calls other cores but is not probed.
func (s *service) recordLostCore(ctx context.Context, caller principal.Principal) {
	if caller.Role != principal.RoleCore || s.runtime.Trust.VerifyNotLost(caller) == nil {
		return
	}
	declared := transport.GetCallerVersion(ctx)
	previous := s.releases.setRelease(caller.Site, &pb.SiteRelease{SupportedVersion: declared})
	if previous.GetSupportedVersion() != declared && declared < s.replica.GetVersion(raftgroup.Access) {
		s.runtime.Logger.Warn("a lost site must upgrade before it can return", "peer", caller.Site, "supported_version", declared)
	}
}

// GetSiteRelease probes this site's gateways and stores while an activation is pending, so that the
// answer is no older than the call.
func (s *service) GetSiteRelease(ctx context.Context, _ *pb.Empty) (*pb.SiteRelease, error) {
	if _, err := transport.RequirePeer(ctx, principal.RoleCore); err != nil {
		return nil, err
	}
	return s.getOwnRelease(ctx)
}

func (s *service) getOwnRelease(ctx context.Context) (*pb.SiteRelease, error) {
	release := &pb.SiteRelease{
		Release: version.GetBuild().Version, SupportedVersion: version.Supported, RollbackVersion: s.replica.GetRollbackVersion(),
	}
	if s.replica.GetVersion(raftgroup.Access) == version.Supported {
		return release, nil
	}
	targets, err := s.listOwnNodes()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, nodeProbeTimeout)
	defer cancel()
	blockers := make([]string, len(targets))
	var probes sync.WaitGroup
	for i, target := range targets {
		probes.Go(func() {
			// The handshake declares the version, whether or not the node then serves the call.
			var remote peer.Peer
			if connection, err := s.runtime.Dialer.GetConnection(target, ""); err == nil {
				_, _ = grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{}, grpc.Peer(&remote))
			}
			blockers[i] = describeBlocker(target, transport.GetSharedVersion(&remote))
		})
	}
	probes.Wait()
	release.UpgradeBlockers = slices.DeleteFunc(blockers, func(blocker string) bool { return blocker == "" })
	return release, nil
}

// describeBlocker returns "" for a node that supports version.Supported.
func describeBlocker(node transport.Target, supportedVersion uint32) string {
	switch {
	case supportedVersion == 0:
		return fmt.Sprintf("%s does not answer", node)
	case supportedVersion < version.Supported:
		return fmt.Sprintf("%s supports only version %d", node, supportedVersion)
	default:
		return ""
	}
}

// listOwnNodes returns the site's gateways, and its stores that have a disk.
func (s *service) listOwnNodes() ([]transport.Target, error) {
	site := s.runtime.Principal.Site
	if s.replica.GetStaleness(raftgroup.Durability) > maxHealthyStaleness {
		return nil, errcode.New(errcode.Unavailable, "the core of site %s does not know its current stores", site)
	}
	view := s.replica.OpenView(raftgroup.Durability)
	defer view.Close()
	table, err := durability.LoadSiteTable(view)
	if err != nil {
		return nil, err
	}
	targets := transport.GetGatewayTargets(s.runtime.Trust.GetSite(site))
	for _, store := range table.GetSite(site).GetStores() {
		if len(store.Disks) > 0 {
			targets = append(targets, transport.GetStoreTarget(&pb.Group{Site: site, Store: store.Name, StoreAddress: store.Address}))
		}
	}
	return targets, nil
}

// probeSite returns nil if the site's core does not answer.
func (s *service) probeSite(ctx context.Context, site *pb.Site) *pb.SiteRelease {
	ctx, cancel := context.WithTimeout(ctx, siteProbeTimeout)
	defer cancel()
	if site.Name == s.runtime.Principal.Site {
		release, _ := s.getOwnRelease(ctx)
		return release
	}
	connection, err := s.runtime.Dialer.GetConnection(transport.GetCoreTarget(site), "")
	if err != nil {
		return nil
	}
	var remote peer.Peer
	release, _ := pb.NewMembershipClient(connection).GetSiteRelease(ctx, &pb.Empty{}, grpc.Peer(&remote))
	if transport.GetSharedVersion(&remote) == version.Initial {
		return &pb.SiteRelease{SupportedVersion: version.Initial}
	}
	return release
}
