package contentstate

import (
	"errors"
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// maxSwitchTargetCount is one target for a narrowed region, and one for the other records.
const maxSwitchTargetCount = 2

// stripeSwitch moves all references from some stripes to others. It plans every move before it writes.
type stripeSwitch struct {
	*blobWriter
	sources, targets []*pb.Stripe
	locations        *targetTable
	// The moves are by hash, and by the key of the copy.
	blobMoves   map[string]*blobMove
	movedCopies map[string]*pb.DurableCopy
	// regionByStripe caches the recorded regions of stripes.
	regionByStripe map[uint64]string
}

// blobMove has the new ranges of a blob, whose root it has moved already.
type blobMove struct {
	*Blob
	rangesByOrigin map[uint64][]*pb.BlobRange
}

// newStripeSwitch returns a switch whose cursor the caller must close.
func (t *Transaction) newStripeSwitch() *stripeSwitch {
	return &stripeSwitch{
		blobWriter: t.newBlobWriter(), blobMoves: map[string]*blobMove{}, movedCopies: map[string]*pb.DurableCopy{},
		regionByStripe: map[uint64]string{},
	}
}

// SwitchStripes changes nothing unless the sources still have references, and the targets hold all that
// those refer to. The sources then stay, without references, until DeleteReplacedStripes.
func (t *Transaction) SwitchStripes(caller SessionCaller, command *pb.SwitchStripesCommand) (err error) {
	s := t.newStripeSwitch()
	defer s.cursor.Close()
	if s.targets, err = t.loadTargets(caller, command.TargetStripeIds); err != nil {
		return err
	}
	if slices.ContainsFunc(s.targets, func(target *pb.Stripe) bool { return !isAwaitingSwitch(target) }) {
		return nil // an earlier attempt has switched them
	}
	if s.sources, err = t.loadSources(command.SourceStripeIds, s.targets); err != nil {
		return err
	}
	if err := s.checkTargetMargins(); err != nil {
		return err
	}
	if s.locations, err = t.loadTargetTable(s.targets); err != nil {
		return err
	}
	for _, source := range s.sources {
		if err := s.planMoves(source); err != nil {
			return err
		}
	}
	return s.saveSwitch(command)
}

func (t *Transaction) loadTargets(caller SessionCaller, stripeIDs []uint64) (targets []*pb.Stripe, _ error) {
	if !isAscending(stripeIDs, maxSwitchTargetCount) {
		return nil, errcode.New(errcode.Invalid, "target_stripe_ids must be 1 to %d ascending IDs", maxSwitchTargetCount)
	}
	for _, stripeID := range stripeIDs {
		_, target, err := t.loadSessionStripe(caller, stripeID)
		if err != nil {
			return nil, err
		}
		if !target.IsCompacted || target.State != pb.StripeState_STRIPE_STATE_COMMITTED {
			return nil, errcode.New(errcode.Invalid, "stripe %d is not a committed stripe of a compaction", stripeID)
		}
		targets = append(targets, target)
	}
	return targets, nil
}

func (s *stripeSwitch) planMoves(source *pb.Stripe) (err error) {
	userCount := uint64(0)
	if source.FormatVersion == blob.FormatVersion {
		err = ScanStripeBlobs(s.Tx, source.CollectionId, source.Id, func(user *Blob) error {
			userCount++
			return s.planBlobMove(user, source.Id)
		})
	} else {
		err = scanLiveExtents(s.Tx, source.Id, func(item *pb.PackItem, owner *pb.DurableCopy, extentIndex int) error {
			userCount++
			return s.planExtentMove(item, owner, extentIndex)
		})
	}
	if err == nil && userCount != source.ReferenceCount {
		return errcode.New(errcode.Conflict, "stripe %d holds a part of a file that a protect has not finished",
			source.Id)
	}
	return err
}

func newOmissionError(sourceID uint64) error {
	return errcode.New(errcode.Conflict, "the new stripes lack bytes of stripe %d that are referenced", sourceID)
}

func (s *stripeSwitch) planExtentMove(item *pb.PackItem, owner *pb.DurableCopy, extentIndex int) error {
	located := s.locations.locateExtent(item)
	if located == nil {
		return newOmissionError(item.Extent.StripeId)
	}
	key := string(keyspace.EncodeCopyKey(item.File.CollectionId, item.File.Path, item.File.Hash))
	if s.movedCopies[key] == nil {
		s.movedCopies[key] = owner
	}
	s.movedCopies[key].Extents[extentIndex] = located
	s.references[item.Extent.StripeId]--
	s.references[located.StripeId]++
	return nil
}

func (s *stripeSwitch) getBlobMove(user *Blob) *blobMove {
	move := s.blobMoves[string(user.Hash)]
	if move == nil {
		move = &blobMove{user, map[uint64][]*pb.BlobRange{}}
		s.blobMoves[string(user.Hash)] = move
	}
	return move
}

func (s *stripeSwitch) planBlobMove(user *Blob, sourceID uint64) error {
	move := s.getBlobMove(user)
	if header := move.Blob.Blob; GetRangeStripeID(header.Root) == sourceID {
		if header.Root, header.MaskedRecordKey = s.locations.locateRange(header.Root); header.Root == nil {
			return newOmissionError(sourceID)
		}
	}
	inSource, err := move.ListRangesInStripe(s.Tx, sourceID)
	if err != nil {
		return err
	}
	return s.planRangeMoves(move, inSource)
}

func (s *stripeSwitch) planRangeMoves(move *blobMove, inSource []*pb.BlobRange) error {
	for _, moving := range inSource {
		originID := moving.OriginStripeId
		if move.rangesByOrigin[originID] == nil {
			stored, err := move.GetRanges(s.Tx, originID)
			if err != nil {
				return err
			}
			move.rangesByOrigin[originID] = slices.Clone(stored)
		}
		ranges := move.rangesByOrigin[originID]
		index, _ := slices.BinarySearchFunc(ranges, moving, compareOrigins)
		if ranges[index], _ = s.locations.locateRange(moving); ranges[index] == nil {
			return newOmissionError(GetRangeStripeID(moving))
		}
	}
	return nil
}

func (s *stripeSwitch) saveSwitch(command *pb.SwitchStripesCommand) error {
	replacements := make([]*pb.ReplacedStripe, len(s.sources))
	for i, source := range s.sources {
		// Before the moves, which mark the sources.
		mark := &pb.GarbageMark{}
		if _, err := kv.GetMessage(s.Tx, keyspace.EncodeKey(keyspace.PrefixGarbage, source.CollectionId, source.Id), mark); err != nil {
			return err
		}
		replacements[i] = &pb.ReplacedStripe{
			ReplacedNs: s.Entry.TimeNanos, GarbageSinceNs: mark.SinceNs, CollectionId: source.CollectionId,
			IsResaved: mark.IsResaved, HasManifestCopies: command.HasManifestCopies,
		}
		for _, target := range s.targets {
			if s.Entry.Version >= version.V3 {
				replacements[i].TargetStripeIds = append(replacements[i].TargetStripeIds, target.Id)
			}
			if target.Region != source.Region {
				if err := s.recordErasure(source.CollectionId); err != nil {
					return err
				}
			}
		}
	}
	if err := errors.Join(s.saveMovedCopies(), s.saveMovedBlobs(), s.copyTracesToTargets()); err != nil {
		return err
	}
	for i, source := range s.sources {
		if remaining := source.ReferenceCount + uint64(s.references[source.Id]); remaining != 0 {
			return errcode.New(errcode.Conflict, "stripe %d has %d references after its replacement", source.Id, remaining)
		}
		if err := s.saveReplacedStripe(source, replacements[i]); err != nil {
			return err
		}
	}
	for _, target := range s.targets {
		if target.ReferenceCount = uint64(s.references[target.Id]); target.ReferenceCount == 0 {
			continue
		}
		items := s.locations.itemsByStripe[target.Id]
		err := errors.Join(s.SaveStripe(target), s.saveSummary(target, getItemRange(items)),
			s.indexForCompaction(target, len(items), s.locations.hasGarbage(target)),
			s.DeleteKey(keyspace.EncodeKey(keyspace.PrefixSessionStripe, target.SessionId, target.Id)))
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *stripeSwitch) saveMovedCopies() error {
	for _, key := range slices.Sorted(maps.Keys(s.movedCopies)) {
		moved := s.movedCopies[key]
		err := s.narrowRecordedRegion(&moved.Region, func() ([]uint64, error) { return ListCopyStripeIDs(s.Tx, moved) })
		if err := errors.Join(err, s.SaveCopy(moved)); err != nil {
			return err
		}
	}
	return nil
}

func (s *stripeSwitch) saveMovedBlobs() error {
	for _, hash := range slices.Sorted(maps.Keys(s.blobMoves)) {
		move := s.blobMoves[hash]
		for _, originID := range slices.Sorted(maps.Keys(move.rangesByOrigin)) {
			if err := s.setRanges(move.Blob, originID, move.rangesByOrigin[originID]); err != nil {
				return err
			}
		}
		err := s.narrowRecordedRegion(&move.Region, func() ([]uint64, error) { return move.ListStripeIDs(s.Tx) })
		if err != nil {
			return err
		}
	}
	return s.flushBlobs()
}

// narrowRecordedRegion sets *recorded, the region of a copy or a blob, to that of the widest of its stripes.
func (s *stripeSwitch) narrowRecordedRegion(recorded *string, listStripeIDs func() ([]uint64, error)) error {
	if !slices.ContainsFunc(s.targets, func(target *pb.Stripe) bool { return target.Region != s.sources[0].Region }) {
		return nil
	}
	stripeIDs, err := listStripeIDs()
	if err != nil {
		return err
	}
	rules, widest := &RegionRules{table: s.Table, CollectionID: s.sources[0].CollectionId}, ""
	for _, stripeID := range stripeIDs {
		if _, isKnown := s.regionByStripe[stripeID]; !isKnown {
			stripe, err := stripestate.GetStripeWithoutHashes(s.Tx, stripeID)
			if err != nil {
				return err
			}
			s.regionByStripe[stripeID] = stripe.GetRegion()
		}
		switch region := s.regionByStripe[stripeID]; {
		case region == *recorded:
			return nil
		case widest == "" || rules.IsInside(widest, region):
			widest = region
		case !rules.IsInside(region, widest):
			return nil
		}
	}
	*recorded = widest
	return nil
}
