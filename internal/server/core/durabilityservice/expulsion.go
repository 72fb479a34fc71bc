package durabilityservice

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/health"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/access/keyepoch"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// failureDetectionDelay exceeds the time in which a silent site or store is recorded as such.
const failureDetectionDelay = health.StoreTimeout + maxObservationGap

// completeExpulsions expels each site whose expulsion is approved, as soon as no stripe, majority or key
// depends on it. Until then the site drains, and a warning says what it waits for.
func (c *controller) completeExpulsions(ctx context.Context, state local.Snapshot) error {
	var warnings []*pb.Warning
	defer func() { c.expulsionWarnings.Store(&warnings) }()
	for _, site := range c.trust.GetRegistry().GetSites() {
		if site.ExpulsionIndex == 0 || site.Expelled {
			continue
		}
		blocker, err := c.findExpulsionBlocker(state, site)
		if err != nil {
			return err
		}
		if blocker == "" {
			c.logger.Warn("expelling a site", "peer", site.Name, "approvals", site.ExpulsionApprovals)
			return c.completeLeave(ctx, state, site.Name) // state is outdated for any other site.
		}
		message := fmt.Sprintf("the expulsion of site %s waits, because %s", site.Name, blocker)
		warnings = append(warnings, &pb.Warning{Kind: "expulsion_pending", Message: message})
	}
	return nil
}

// findExpulsionBlocker describes what depends on site, or returns "".
func (c *controller) findExpulsionBlocker(state local.Snapshot, site *pb.Site) (string, error) {
	header, err := keyspace.GetHeader(state)
	if err != nil || header.RegistryVersion < membership.GetTopologyVersion(c.trust.GetRegistry()) {
		return "the durability group lacks the latest site registry", err
	}
	keys, evidence, err := c.keyMonitor.GetKeys()
	if err != nil {
		return "", err
	}
	maps.DeleteFunc(evidence, func(holder string, _ []*pb.KeyEpoch) bool { return holder == site.Name })
	requiredMargin := keyepoch.ToleratedLossCount
	if site.Retired {
		requiredMargin = 0 // Its shares are not expected to return.
	}
	for _, key := range keys {
		if evidence.GetMargin(evidence.SelectEpoch(key)) < requiredMargin {
			return fmt.Sprintf("fewer than %d other sites prove a share of key %d; start their gateways, or admit a site",
				int(key.Threshold)+requiredMargin, key.KeyId), nil
		}
	}
	blocker := cmp.Or(c.checkKeyHolders(c.trust.GetRegistry(), site.Name), c.checkVoteHandedOver(site.Name))
	if blocker != nil {
		return fmt.Sprint(blocker), nil
	}
	for _, group := range c.replica.GetGroupStatuses() {
		remaining := slices.DeleteFunc(slices.Clone(group.Voters), func(voter string) bool {
			return voter == site.Name || !c.isVoterHeard(voter)
		})
		if group.IsChanging || 2*len(remaining) <= len(group.Voters) {
			return fmt.Sprintf("the voters %q are changing, or have no majority without it", group.Voters), nil
		}
	}
	if state.Table.GetSite(site.Name).GetUsedBytes() > 0 && time.Since(c.expulsionSeenAt) < failureDetectionDelay {
		return "a site or store that failed just before the approval may not be known as failed yet", nil
	}
	stripeID, err := stripestate.FindDependentStripe(state, state.Table, c.trust.GetRegistry(), site.Name)
	if stripeID != 0 {
		return fmt.Sprintf("stripe %d is unreadable without it until repair has finished, "+
			"or the sites, stores and disks that will not return are declared lost or removed", stripeID), err
	}
	return "", err
}

// isVoterHeard does not wait for the failure detector, which takes 10 s to notice a silent site.
func (c *controller) isVoterHeard(voter string) bool {
	lastHeard := c.replica.GetPeers()[voter].LastHeard
	return voter == c.site || lastHeard.After(c.expulsionSeenAt) && time.Since(lastHeard) < maxObservationGap
}

func (s *service) listExpulsionWarnings() []*pb.Warning {
	if warnings := s.expulsionWarnings.Load(); warnings != nil {
		return *warnings
	}
	return nil
}
