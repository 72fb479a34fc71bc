package contentstate

import (
	"bytes"
	"errors"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/region"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// WiderData describes the stripes outside a required region that may hold the data of some paths.
// After a CopyError, or with many MovableStripeIDs or SharedFiles, the other fields are incomplete.
type WiderData struct {
	// CopyError names a copy that has not been released, and PartialError a file of which an open
	// session has committed a part. RemnantError names any other item of a committed stripe.
	CopyError, PartialError, RemnantError error
	// Only findMovableData sets the next two, instead of an error: the stripes from which a compaction can
	// move the data, and whether one has replaced a stripe that holds it.
	MovableStripeIDs  []uint64
	HasReplacedStripe bool
	// SharedFiles must be saved again; see addSharedFile.
	SharedFiles []*pb.FileVersion
	// PartHashes have parts whose session has ended.
	PartHashes map[string]bool
	// Reservations have a path range that overlaps the paths, or await the switch of a compaction.
	Reservations []*pb.Stripe
	// UnconfirmedSites have yet to confirm the deletion of a fragment.
	UnconfirmedSites map[string]bool

	// removedDiskBySite has a removed disk outside the region whose erasure nobody has attested.
	removedDiskBySite map[string]uint64
	// scopes has the paths, and hashes the blobs of their copies that have a wider stripe.
	scopes, hashes map[string]bool
	// tracedHashes has, by stripe and hash, the copies of several blocks whose content the stripe has held.
	tracedHashes map[uint64]map[string]bool
}

// maxFindingCount ends a search that has found this many uses of movable stripes.
const maxFindingCount = 1 << 17

// selectsItem reports whether item names one of the paths. w may be nil.
func (w *WiderData) selectsItem(item *pb.PackItem) bool {
	if w == nil {
		return false
	}
	for scope := range names.WalkAncestors(item.File.Path) {
		if w.scopes[string(scope)] {
			return true
		}
	}
	return false
}

// selectsBlob reports whether a copy of one of the paths has blob. w may be nil.
func (w *WiderData) selectsBlob(blob *Blob) bool { return w != nil && w.hashes[string(blob.Hash)] }

// HasWiderStripes reports whether the collection has a stripe whose region is not inside required.
func (r *RegionRules) HasWiderStripes(required string) (bool, error) {
	for _, stripeRegion := range r.Regions {
		if r.IsInside(stripeRegion, required) {
			continue
		}
		if found, err := keyspace.HasKeyWithPrefix(r.reader, encodeSummaryPrefix(r.CollectionID, stripeRegion)); found || err != nil {
			return found, err
		}
	}
	return false, nil
}

// FindWiderData examines the stripes up to lastStripeID for paths and everything beneath them.
func (r *RegionRules) FindWiderData(paths [][]byte, required string, lastStripeID uint64) (*WiderData, error) {
	return (&widerSearch{RegionRules: r, required: required}).runSearch(paths, lastStripeID)
}

// findMovableData is FindWiderData for a narrowing, which can move data out of any region that contains its own.
func (r *RegionRules) findMovableData(
	request *pb.NarrowRegionRequest, paths [][]byte, lastStripeID uint64,
) (*WiderData, error) {
	search := &widerSearch{
		RegionRules: r, required: request.Region, canMove: true, canSaveSharedFiles: request.CanSaveSharedFiles,
		sharedCountByHash: map[string]uint64{},
	}
	return search.runSearch(paths, lastStripeID)
}

func (s *widerSearch) runSearch(paths [][]byte, lastStripeID uint64) (*WiderData, error) {
	s.found = WiderData{
		PartHashes: map[string]bool{}, UnconfirmedSites: map[string]bool{},
		scopes: map[string]bool{}, hashes: map[string]bool{}, removedDiskBySite: map[string]uint64{},
		tracedHashes: map[uint64]map[string]bool{},
	}
	s.widerRegionByStripe, s.stripeByID = map[uint64]string{}, map[uint64]*pb.Stripe{}
	for _, path := range paths {
		s.found.scopes[string(path)] = true
	}
	if err := s.examineBlobs(paths); err != nil {
		return nil, err
	}
	for _, stripeRegion := range s.Regions {
		if s.IsInside(stripeRegion, s.required) {
			continue
		}
		prefix := encodeSummaryPrefix(s.CollectionID, stripeRegion)
		upper := kv.GetPrefixEnd(prefix)
		err := scanMessages(s.reader, prefix, upper, func(key []byte, summary *pb.StripeSummary) error {
			stripeID := keyspace.DecodeFinalNumber(key)
			switch {
			case s.isDone():
				return kv.ErrStopScan
			case stripeID > lastStripeID && !summary.IsCompacted, summary.CollectionRegion == s.required:
			case slices.ContainsFunc(paths, func(path []byte) bool { return isOverlapping(summary.Paths, path) }):
				return s.examineStripe(stripeID, summary)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return &s.found, nil
}

// isOverlapping reports whether paths may include scope or a path beneath it.
func isOverlapping(paths *pb.PathRange, scope []byte) bool {
	first, last := paths.GetFirstPath(), paths.GetLastPath()
	if len(first) == 0 || len(scope) == 0 || bytes.Compare(first, scope) <= 0 && bytes.Compare(scope, last) <= 0 {
		return true
	}
	prefix := append(slices.Clip(scope), '/')
	return bytes.Compare(last, prefix) >= 0 && bytes.Compare(first, kv.GetPrefixEnd(prefix)) < 0
}

// widerSearch is the state of one call of FindWiderData.
type widerSearch struct {
	*RegionRules
	required string
	canMove  bool
	found    WiderData
	// canSaveSharedFiles permits found.SharedFiles, which sharedCountByHash counts.
	canSaveSharedFiles bool
	sharedCountByHash  map[string]uint64
	// findingCount counts the uses of found.MovableStripeIDs.
	findingCount int
	// hasTraces is false if the collection has none.
	hasTraces           bool
	widerRegionByStripe map[uint64]string
	// stripeByID has the stripes that addStripe has reported, without their groups.
	stripeByID map[uint64]*pb.Stripe
}

func (s *widerSearch) isDone() bool {
	return s.found.CopyError != nil || s.findingCount >= maxFindingCount ||
		len(s.found.MovableStripeIDs) >= maxBatchSourceCount || len(s.found.SharedFiles) >= region.MaxBatchSize
}

func (s *widerSearch) examineStripe(stripeID uint64, summary *pb.StripeSummary) error {
	stripe, err := stripestate.GetStripeWithoutHashes(s.reader, stripeID)
	switch {
	case err != nil:
		return err
	case stripe == nil && summary.IsCompacted && summary.Paths == nil:
		// It was deleted before its switch, so no trace tells which blobs it had.
		return s.addUnconfirmedSites(stripeID)
	case stripe == nil:
		return s.examineDeletedStripe(stripeID)
	case stripe.State == pb.StripeState_STRIPE_STATE_RESERVED || isAwaitingSwitch(stripe):
		s.found.Reservations = append(s.found.Reservations, stripe)
		return nil
	case stripe.ReplacedLogIndex != 0 && s.found.HasReplacedStripe:
		return nil
	}
	return stripestate.ScanPackItems(s.reader, stripeID, func(item *pb.PackItem) error {
		if s.isDone() {
			return kv.ErrStopScan
		}
		if !s.found.selectsItem(item) {
			return nil
		}
		if item.Record != nil {
			return s.examineRecord(stripe, item)
		}
		return s.examineItem(stripe, item.File)
	})
}

func (s *widerSearch) examineItem(stripe *pb.Stripe, file *pb.FileVersion) error {
	existing, err := GetCopy(s.reader, file.CollectionId, file.Path, file.Hash)
	if err != nil {
		return err
	}
	partialKey := keyspace.AppendVersion(keyspace.EncodeKey(keyspace.PrefixPartialFile, stripe.SessionId), file.CollectionId, file.Path, file.Hash)
	_, isPartial, err := s.reader.Get(partialKey)
	isInStripe := slices.ContainsFunc(existing.GetExtents(), func(e *pb.Extent) bool { return e.StripeId == stripe.Id })
	if isSaved := isInStripe && existing.DeleteAfterNs == 0; isPartial && !isSaved {
		s.addPartialFile(stripe.Region, file.Path)
	} else {
		s.addStripe(stripe, file.Path, isSaved)
	}
	return err
}

// addStripe reports a committed stripe with data of path. isSaved tells that a copy which has not been
// released uses it.
func (s *widerSearch) addStripe(stripe *pb.Stripe, path []byte, isSaved bool) {
	isNew := s.stripeByID[stripe.Id] == nil
	if isNew {
		s.stripeByID[stripe.Id] = &pb.Stripe{
			Id: stripe.Id, Region: stripe.Region, ReplacedLogIndex: stripe.ReplacedLogIndex,
		}
	}
	switch {
	case s.canMove && stripe.ReplacedLogIndex != 0:
		s.found.HasReplacedStripe = true
	case s.canMove && s.IsInside(s.required, stripe.Region):
		s.findingCount++
		if isNew {
			s.found.MovableStripeIDs = append(s.found.MovableStripeIDs, stripe.Id)
		}
	case isSaved:
		if !s.canMove {
			s.found.CopyError = region.NewWiderCopyError(path, stripe.Region, s.required)
			return
		}
		s.found.CopyError = errcode.New(errcode.Placement, "%q is already saved in region %q and cannot move to region "+
			"%q, which is not inside it; paths with equal content share their data, which stays until all of them "+
			"have been unprotected and have expired", path, stripe.Region, s.required)
	case s.found.RemnantError == nil:
		s.found.RemnantError = errcode.New(errcode.Placement, "stripe %d in region %q still holds released or replaced "+
			"data of %q, outside region %q; a compaction deletes it once it has expired, unless another path "+
			"still has the same content",
			stripe.Id, stripe.Region, path, s.required)
	}
}

func (s *widerSearch) addPartialFile(stripeRegion string, path []byte) {
	s.found.PartialError = errcode.New(errcode.Placement, "another protect has saved a part of %q in region %q, "+
		"which cannot move to region %q", path, stripeRegion, s.required)
}

func (s *widerSearch) examineDeletedStripe(stripeID uint64) error {
	items, wasCommitted, err := s.reader.Get(keyspace.EncodeKey(keyspace.PrefixDeletedItems, stripeID))
	if err != nil {
		return err
	}
	if wasCommitted {
		err := stripestate.DecodeItems(items, stripeID, func(item *pb.PackItem) error {
			if s.found.selectsItem(item) {
				return kv.ErrStopScan
			}
			return nil
		})
		if !errors.Is(err, kv.ErrStopScan) {
			return err
		}
	}
	return s.addUnconfirmedSites(stripeID)
}
