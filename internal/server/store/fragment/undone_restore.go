package fragment

import (
	"context"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// A restored history moves groups before its release. If the restore is undone, the earlier history adopts them where they
// are. The rules of this file keep a copy that it can adopt.

// isKeptForEarlierHistory reports whether the group of header, which matches the manifest, is at a site that the history
// before an unreleased restore may not know. It is false once this site gets a group of the stripe, so no repair is refused.
func (v *View) isKeptForEarlierHistory(header *erasure.Header) bool {
	isAtThisSite := func(group *pb.Group) bool { return group.GetSite() == v.site }
	return stripestate.IsAtLaterSite(v.restores, v.StripeID, v.Stripe.Groups[header.GroupIndex]) &&
		!slices.ContainsFunc(v.Stripe.Groups, isAtThisSite) &&
		!slices.ContainsFunc(v.Stripe.PendingGroups, func(pending *pb.GroupPlacement) bool { return isAtThisSite(pending.Group) })
}

// confirmSourceOfUndoneMove precedes the removal of a file with header, which may be nil. If an undone restore moved it
// here, its source may have deleted it, and the log counts that store as confirmed until it reports or times out.
func (v *View) confirmSourceOfUndoneMove(header *erasure.Header) error {
	if !v.MatchesManifest(header) || !raftgroup.IsLaterHistory(header.Generation, v.LogIndex) ||
		v.Stripe.Groups[header.GroupIndex] == v.Current.GetGroup() {
		return nil
	}
	return v.checkPlacedFragment(context.Background(), v, header)
}

// CheckPlacedFragment returns errcode.Conflict unless the store at which view places the fragment of header has read it,
// or is of a release that cannot tell.
func (s *ViewSource) CheckPlacedFragment(ctx context.Context, view *View, header *erasure.Header) error {
	ctx, cancel := context.WithTimeout(ctx, CoreTimeout)
	defer cancel()
	placed := view.Stripe.Groups[header.GroupIndex]
	connection, err := s.dialer.GetConnection(transport.GetStoreTarget(placed), "")
	if err == nil {
		_, err = pb.NewStripeWitnessClient(connection).CheckPlacedFragment(ctx, &pb.CheckPlacedFragmentRequest{
			StripeId: view.StripeID, GroupIndex: uint32(header.GroupIndex), FragmentIndex: uint32(header.FragmentIndex), LogIndex: view.LogIndex,
		})
	}
	if err == nil || errcode.IsUnimplemented(err) {
		return nil
	}
	return errcode.New(errcode.Conflict, "store %q of site %q has not confirmed fragment %d of group %d of stripe %d: %v",
		placed.Store, placed.Site, header.FragmentIndex, header.GroupIndex, view.StripeID, err)
}
