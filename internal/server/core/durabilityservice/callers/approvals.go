package callers

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// NewApprovalRule returns the rule of the federation's other decisions.
func NewApprovalRule(registry *pb.SiteRegistry) *pb.ApprovalRule {
	rule := &pb.ApprovalRule{
		RequiredCount: uint32(membership.GetRequiredApprovalCount(registry)),
		LifetimeNs:    int64(membership.ApprovalLifetime), AdminRevocationIndexes: map[string]uint64{},
	}
	for _, site := range registry.GetSites() {
		if site.AdminRevocationIndex != 0 {
			rule.AdminRevocationIndexes[site.Name] = site.AdminRevocationIndex
		}
		if membership.CanApprove(site) {
			rule.EligibleSites = append(rule.EligibleSites, site.Name)
		}
	}
	return rule
}

// RequireApprover returns the calling administrator, confirmed by a majority, and the current NewApprovalRule.
func RequireApprover(ctx context.Context, replica *local.Replica, trust *identity.Trust) (principal.Principal, *pb.ApprovalRule, error) {
	caller, err := transport.RequirePeer(ctx, principal.RoleAdmin)
	if err == nil {
		err = replica.WaitLinearizable(ctx, raftgroup.Access)
	}
	if err != nil {
		return caller, nil, err
	}
	registry, err := membership.GetRegistry(replica.GetReader(raftgroup.Access))
	if err != nil {
		return caller, nil, err
	}
	// The first check may have used a registry from before the caller's revocation.
	trust.Update(registry)
	_, err = transport.RequirePeer(ctx, principal.RoleAdmin)
	return caller, NewApprovalRule(registry), err
}
