package repair

import (
	"context"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/store/correction"
	"github.com/fedstore/fedstore/internal/server/store/fragment"
	"github.com/fedstore/fedstore/internal/server/store/rebuild"
)

// listMovedFragments returns the indexes of the fragments that view.Pending has on another disk than view.Current.
func listMovedFragments(view *fragment.View) (fragmentIndexes []int) {
	for fragmentIndex, placed := range view.Pending.GetGroup().GetFragments() {
		if fragment.FindIndex(view.Current.GetGroup(), placed.GetDiskId()) != fragmentIndex {
			fragmentIndexes = append(fragmentIndexes, fragmentIndex)
		}
	}
	return fragmentIndexes
}

// selectFetchedFragments returns the data fragments that the store's own group needs from other sites, if it has lost
// only some disks. Local parity yields one more. It returns nil if the whole group is to be fetched.
func (e *Executor) selectFetchedFragments(view *fragment.View) []int {
	current := view.GetCommitted().GetGroup()
	if current == nil || current.Damaged || rebuild.HasOtherUnavailableGroup(view.Stripe, view.Pending) ||
		len(view.Stripe.PendingGroups) > 1 {
		return nil
	}
	var lostIndexes []int
	for fragmentIndex, placed := range current.Fragments {
		if _, err := e.disks.GetWritable(placed.DiskId); err != nil {
			lostIndexes = append(lostIndexes, fragmentIndex)
		}
	}
	movedIndexes := listMovedFragments(view)
	isRetained := func(fragmentIndex int) bool { return !slices.Contains(movedIndexes, fragmentIndex) }
	if len(lostIndexes) < 2 || len(lostIndexes) == len(current.Fragments) || slices.ContainsFunc(lostIndexes, isRetained) {
		return nil
	}
	// The parity has the highest index, so it is never fetched. Every retained fragment then determines a hash.
	return lostIndexes[:len(lostIndexes)-1]
}

// rebuildPartially writes only the moved fragments of location.
func (e *Executor) rebuildPartially(
	ctx context.Context, view *fragment.View, location fragment.Location, request rebuild.Request,
) (*pb.GroupAcknowledgement, error) {
	return e.corrector.RebuildLocally(ctx, view, location, listMovedFragments(view), correction.RemoteCells{
		FragmentIndexes: request.FragmentIndexes,
		FetchRows: func(writeRow func(int, []byte) error) error {
			request.WriteRow = writeRow
			_, err := e.fetcher.FetchGroup(ctx, request)
			if err != nil {
				// Damage at a source is none of this store.
				return errcode.New(errcode.Unavailable, "rebuild fragments %v: %w", request.FragmentIndexes, err)
			}
			return nil
		},
	})
}
