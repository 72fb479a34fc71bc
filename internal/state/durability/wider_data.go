package durability

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/region"
)

// WiderData describes the stripes outside a required region that may hold the data of some paths.
// After a CopyError the other fields are incomplete.
type WiderData struct {
	// CopyError names a copy that has not been released, and PartialError a file of which an open
	// session has committed a part. RemnantError names any other item of a committed stripe.
	CopyError, PartialError, RemnantError error
	// StripeIDs are the committed stripes behind CopyError and RemnantError.
	StripeIDs map[uint64]bool
	// PartHashes have parts whose session has ended.
	PartHashes map[string]bool
	// Reservations have a path range that overlaps the paths.
	Reservations []*pb.Stripe
	// UnconfirmedSites have yet to confirm the deletion of a fragment.
	UnconfirmedSites map[string]bool
}

// HasWiderStripes reports whether the collection has a stripe whose region is not inside required.
func (r *RegionRules) HasWiderStripes(required string) (bool, error) {
	for _, stripeRegion := range r.Regions {
		if r.IsInside(stripeRegion, required) {
			continue
		}
		if found, err := hasPrefix(r.reader, encodeSummaryPrefix(r.collectionID, stripeRegion)); found || err != nil {
			return found, err
		}
	}
	return false, nil
}

// FindWiderData examines the stripes up to lastStripeID for paths and everything beneath them.
func (r *RegionRules) FindWiderData(paths [][]byte, required string, lastStripeID uint64) (*WiderData, error) {
	search := &widerSearch{RegionRules: r, required: required, scopes: map[string]bool{}}
	search.found = WiderData{StripeIDs: map[uint64]bool{}, PartHashes: map[string]bool{}, UnconfirmedSites: map[string]bool{}}
	search.widerRegionByStripe = map[uint64]string{}
	if err := search.examineBlobs(paths); err != nil {
		return nil, err
	}
	for _, path := range paths {
		search.scopes[string(path)] = true
	}
	for _, stripeRegion := range r.Regions {
		if r.IsInside(stripeRegion, required) {
			continue
		}
		prefix := encodeSummaryPrefix(r.collectionID, stripeRegion)
		err := kv.ScanPrefix(r.reader, prefix, func(key, value []byte) error {
			stripeID, summary := binary.BigEndian.Uint64(key[len(prefix):]), &pb.StripeSummary{}
			if stripeID > lastStripeID || search.found.CopyError != nil {
				return kv.ErrStopScan
			}
			if err := proto.Unmarshal(value, summary); err != nil || summary.CollectionRegion == required {
				return err
			}
			if !slices.ContainsFunc(paths, func(path []byte) bool { return isOverlapping(summary.Paths, path) }) {
				return nil
			}
			return search.examineStripe(stripeID)
		})
		if err != nil {
			return nil, err
		}
	}
	return &search.found, nil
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
	scopes   map[string]bool
	found    WiderData
	// hasTraces is false if the collection has none.
	hasTraces           bool
	widerRegionByStripe map[uint64]string
}

func (s *widerSearch) isSelected(item *pb.PackItem) bool {
	for scope := range names.WalkAncestors(item.File.Path) {
		if s.scopes[string(scope)] {
			return true
		}
	}
	return false
}

func (s *widerSearch) examineStripe(stripeID uint64) error {
	stripe, err := GetStripeWithoutHashes(s.reader, stripeID)
	switch {
	case err != nil:
		return err
	case stripe == nil:
		return s.examineDeletedStripe(stripeID)
	case stripe.State == pb.StripeState_STRIPE_STATE_RESERVED:
		s.found.Reservations = append(s.found.Reservations, stripe)
		return nil
	}
	return ScanPackItems(s.reader, stripeID, func(item *pb.PackItem) error {
		if s.found.CopyError != nil {
			return kv.ErrStopScan
		}
		if !s.isSelected(item) {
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
	partialKey := appendVersion(encodeKey(prefixPartialFile, stripe.SessionId), file.CollectionId, file.Path, file.Hash)
	_, isPartial, err := s.reader.Get(partialKey)
	isInStripe := slices.ContainsFunc(existing.GetExtents(), func(e *pb.Extent) bool { return e.StripeId == stripe.Id })
	if isSaved := isInStripe && existing.DeleteAfterNs == 0; isPartial && !isSaved {
		s.addPartialFile(stripe.Region, file.Path)
	} else {
		s.addStripe(stripe.Id, stripe.Region, file.Path, isSaved)
	}
	return err
}

// addStripe reports a committed stripe with data of path. isSaved tells that a copy which has not been
// released uses it.
func (s *widerSearch) addStripe(stripeID uint64, stripeRegion string, path []byte, isSaved bool) {
	s.found.StripeIDs[stripeID] = true
	if isSaved {
		s.found.CopyError = region.NewWiderCopyError(path, stripeRegion, s.required)
	} else if s.found.RemnantError == nil {
		s.found.RemnantError = errcode.New(errcode.Placement, "stripe %d in region %q still holds released or replaced "+
			"data of %q, outside region %q; it is deleted when all its copies have been replaced or have expired",
			stripeID, stripeRegion, path, s.required)
	}
}

func (s *widerSearch) addPartialFile(stripeRegion string, path []byte) {
	s.found.PartialError = errcode.New(errcode.Placement, "another protect has saved a part of %q in region %q, "+
		"which cannot move to region %q", path, stripeRegion, s.required)
}

func (s *widerSearch) examineDeletedStripe(stripeID uint64) error {
	items, wasCommitted, err := s.reader.Get(encodeKey(prefixDeletedItems, stripeID))
	if err != nil {
		return err
	}
	if wasCommitted {
		err := decodeItems(items, stripeID, func(item *pb.PackItem) error {
			if s.isSelected(item) {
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

func (s *widerSearch) addUnconfirmedSites(stripeID uint64) error {
	deleted := &pb.Stripe{}
	if _, err := kv.GetMessage(s.reader, encodeKey(prefixDeletedStripe, stripeID), deleted); err != nil {
		return err
	}
	for _, retired := range deleted.RetiredGroups {
		if isQueued, err := isDeletionQueued(s.reader, s.table, stripeID, retired.Group); err != nil {
			return err
		} else if isQueued {
			s.found.UnconfirmedSites[retired.Group.Site] = true
		}
	}
	return nil
}
