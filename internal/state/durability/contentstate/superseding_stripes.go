package contentstate

import (
	"errors"
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// The restore of an earlier backup finds content that was saved again only in stripes whose stores have a copy of the
// manifest. From version.V4 on, those are all stripes of the new content, whichever command wrote them.

// addSuccessors records the stripes of content that replaces other content in this command.
func (w *blobWriter) addSuccessors(saved copyContent) error {
	if w.Entry.Version < version.V4 {
		return nil
	}
	for _, extent := range saved.extents {
		w.successorIDs = setMembership(w.successorIDs, extent.StripeId, true)
	}
	if saved.blob == nil {
		return nil
	}
	stripeIDs, err := saved.blob.ListStripeIDs(w.Tx)
	for _, stripeID := range stripeIDs {
		w.successorIDs = setMembership(w.successorIDs, stripeID, true)
	}
	return err
}

// markSuperseded records the stripes that lose references because their content is now in targetIDs or in the
// successors. Earlier backups need such a stripe even if a release takes its last reference.
func (w *blobWriter) markSuperseded(targetIDs ...uint64) (err error) {
	for _, stripeID := range slices.Sorted(maps.Keys(w.references)) {
		if w.references[stripeID] < 0 && w.Entry.Version >= version.V3 {
			err = errors.Join(err, w.saveSuccessors(stripeID, targetIDs))
		}
	}
	for _, stripeID := range w.successorIDs {
		stripe, readErr := stripestate.GetStripeWithoutHashes(w.Tx, stripeID)
		if err = errors.Join(err, readErr); stripe != nil && !stripe.SupersedesStripes {
			stripe.SupersedesStripes, w.Result.SupersedingStripeIds = true, append(w.Result.SupersedingStripeIds, stripeID)
			err = errors.Join(err, w.SaveStripe(stripe))
		}
	}
	return err
}

// saveSuccessors keeps only the last targetIDs under version.V3.
func (w *blobWriter) saveSuccessors(sourceID uint64, targetIDs []uint64) error {
	key := keyspace.EncodeKey(keyspace.PrefixSuperseded, sourceID)
	if w.Entry.Version >= version.V4 {
		earlierIDs, _, err := w.Tx.Get(key)
		if err != nil {
			return err
		}
		targetIDs = mergeIDs(targetIDs, w.successorIDs, keyspace.DecodeNumbers(earlierIDs))
	}
	return w.SetValue(key, keyspace.AppendNumbers(nil, targetIDs...))
}

// mergeIDs returns the union of lists in ascending order.
func mergeIDs(lists ...[]uint64) []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// ListUncopiedSuccessors returns the stripes with content of replaced whose stores may lack a copy of the manifest.
func ListUncopiedSuccessors(reader kv.Reader, replaced *pb.ReplacedStripe) ([]uint64, error) {
	resavedIDs, _, err := reader.Get(keyspace.EncodeKey(keyspace.PrefixSuperseded, replaced.StripeId))
	if replaced.HasManifestCopies {
		return keyspace.DecodeNumbers(resavedIDs), err
	}
	return mergeIDs(keyspace.DecodeNumbers(resavedIDs), replaced.TargetStripeIds), err
}
