package federation

import (
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/network/transport"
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
		site.BackupTimeNs = release.GetBackupTimeNs()
		if site.State != pb.SiteState_SITE_STATE_LOST {
			status.Warnings = append(status.Warnings, release.GetWarnings()...)
			site.Maintenance = release.GetMaintenance()
		}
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

func (s *service) GetSiteRelease(ctx context.Context, _ *pb.Empty) (*pb.SiteRelease, error) {
	caller, err := transport.RequirePeer(ctx, principal.RoleCore, principal.RoleUser, principal.RoleAdmin)
	if err != nil {
		return nil, err
	}
	if caller.Role == principal.RoleCore {
		return s.getOwnRelease(ctx), nil
	}
	s.releases.mutex.Lock()
	defer s.releases.mutex.Unlock()
	return &pb.SiteRelease{UpgradeBlockers: s.releases.blockers}, nil
}

// getOwnRelease probes this site's gateways and stores again while an activation is pending, so that
// the answer is no older than the call.
func (s *service) getOwnRelease(ctx context.Context) *pb.SiteRelease {
	release := &pb.SiteRelease{
		Release: version.GetBuild().Version, SupportedVersion: version.Supported,
		RollbackVersion: s.replica.GetRollbackVersion(), Warnings: s.runtime.ListWarnings(),
	}
	if backupTime := s.getBackupTime(); !backupTime.IsZero() {
		release.BackupTimeNs = backupTime.UnixNano()
	}
	reports := s.getNodeReports()
	if s.replica.GetVersion(raftgroup.Access) < version.Supported {
		var err error
		if s.replica.GetStaleness(raftgroup.Durability) > maxHealthyStaleness {
			release.UpgradeBlockers = []string{
				fmt.Sprintf("the core of site %s does not know its current stores", s.runtime.Principal.Site),
			}
		} else if reports, err = s.probeOwnNodes(ctx); err != nil {
			release.UpgradeBlockers = []string{err.Error()}
		}
	}
	for _, report := range reports {
		release.Warnings = append(release.Warnings, report.warnings...)
		if report.maintenance != nil {
			release.Maintenance = append(release.Maintenance, report.maintenance)
		}
		if blocker := describeBlocker(report.target, report.supportedVersion); blocker != "" {
			release.UpgradeBlockers = append(release.UpgradeBlockers, blocker)
		}
	}
	return release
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

// probeSite returns nil if the site's core does not answer.
func (s *service) probeSite(ctx context.Context, site *pb.Site) *pb.SiteRelease {
	ctx, cancel := context.WithTimeout(ctx, siteProbeTimeout)
	defer cancel()
	if site.Name == s.runtime.Principal.Site {
		return s.getOwnRelease(ctx)
	}
	connection, err := s.runtime.Dialer.GetConnection(transport.GetCoreTarget(site), "")
	if err != nil {
		return nil
	}
	var remote peer.Peer
	release, _ := pb.NewMembershipClient(connection).GetSiteRelease(ctx, &pb.Empty{}, grpc.Peer(&remote))
	if sharedVersion := transport.GetSharedVersion(&remote); sharedVersion != 0 && sharedVersion < version.Minimum {
		return &pb.SiteRelease{SupportedVersion: sharedVersion}
	}
	return release
}
