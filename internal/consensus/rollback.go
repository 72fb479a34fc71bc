package consensus

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"fmt"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
)

// A founder whose disks go back to a time before other sites joined takes itself for the only
// voter, and refuses those sites because its registry lacks their authorities. They authenticate
// with the secret of the history instead, which only its replicas hold.
const (
	historySecretSize = 32
	// silenceReportDelay is how long a core that accepts connections may stay silent before it is
	// sent the voter set.
	silenceReportDelay = 500 * time.Millisecond
)

// RollbackError reports that the replica is an old copy from the time when it was the only voter,
// and may have forked. Run returns it, and so does Open until Reset. The caller must first store
// Registry in place of its own.
type RollbackError struct{ Registry *pb.SiteRegistry }

func (e *RollbackError) Error() string {
	return fmt.Sprintf("the metadata is an old copy in which this site is the only voter, but site registry version %d has the voters %q; the next start rejoins them",
		e.Registry.GetVersion(), e.Registry.GetVoters())
}

func drawHistorySecret() []byte {
	secret := make([]byte, historySecretSize)
	rand.Read(secret)
	return secret
}

func (n *Node) loadAccessState() (*pb.RaftAppliedState, error) {
	stored, err := n.store.LoadGroup(raftgroup.Access)
	return stored.Applied, err
}

// reportVoterSetIfSilent calls ReportVoterSet at the lane's site if that sends nothing, although it
// accepted a connection at connectedAt.
func (l *lane) reportVoterSetIfSilent(ctx context.Context, connectedAt time.Time) {
	if timing.Sleep(ctx, silenceReportDelay) != nil {
		return
	}
	n := l.node
	state, err := n.loadAccessState()
	if err != nil || state.GetHistorySecret() == nil || n.GetPeers()[n.getSiteName(l.siteID)].LastHeard.After(connectedAt) {
		return
	}
	// The next stream repeats a report that fails.
	_, _ = pb.NewRaftClient(l.connection).ReportVoterSet(ctx, &pb.RaftVoterSetReport{
		HistorySecret: state.GetHistorySecret(), SiteId: n.config.SiteID, VoterSet: state.GetMembership().GetVoterSet(), Registry: n.registry.Load(),
	})
}

// ReportVoterSet stops the node with a RollbackError if report proves that it must.
func (s server) ReportVoterSet(ctx context.Context, report *pb.RaftVoterSetReport) (*pb.Empty, error) {
	n := s.node
	n.storeMutex.RLock()
	defer n.storeMutex.RUnlock()
	if n.isStopped() {
		return nil, errStopped
	}
	state, err := n.loadAccessState()
	if err != nil {
		return nil, err
	}
	// A lost site still has the secret, and is no longer trusted.
	hasLostSite := slices.ContainsFunc(n.registry.Load().GetSites(), func(site *pb.Site) bool { return site.GetState() == pb.SiteState_SITE_STATE_LOST })
	if secret := state.GetHistorySecret(); len(secret) == 0 || subtle.ConstantTimeCompare(secret, report.GetHistorySecret()) != 1 || hasLostSite {
		return nil, errcode.New(errcode.Denied, "site %q does not accept the history secret of the caller", n.config.Site)
	}
	return &pb.Empty{}, n.submitEvent(ctx, func() {
		if report.GetRegistry() != nil && n.replica.MustDiscardState(report.GetSiteId(), report.GetVoterSet()) {
			n.rollback = &RollbackError{report.GetRegistry()}
		}
	})
}
