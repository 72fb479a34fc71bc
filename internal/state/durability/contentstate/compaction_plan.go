package contentstate

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/keytable"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// The bounds of a batch of several sources. They keep the agent's copy in memory, and the switch short.
const (
	maxBatchSourceCount = 1024
	maxBatchBytes       = 64 << 20
	maxBatchRangeCount  = 1 << 16
	maxBatchPathBytes   = 2 << 20
)

const (
	// Unless a compaction is requested, small stripes merge once there are tierWidth of one tier. Each tier has
	// payloads that are tierWidth times as large as the last, so a byte is rewritten about three times.
	tierBits, tierWidth = 4, 1 << tierBits
	// firstTierBits is the logarithm of the payload size at which the first tier ends.
	firstTierBits = 17
	// A narrow stripe is rewritten if that saves one part in minSavingDivisor of its size.
	minSavingDivisor = 11
	// maxExaminedRecordCount bounds the records that one plan reads from stripes that have no garbage.
	maxExaminedRecordCount = 1 << 16
)

func (l compactionLoad) addLoad(other compactionLoad) compactionLoad {
	return compactionLoad{
		l.liveBytes + other.liveBytes, l.recordCount + other.recordCount,
		l.rangeCount + other.rangeCount, l.pathBytes + other.pathBytes,
	}
}

func (l compactionLoad) fitsBatch() bool {
	return l.liveBytes <= maxBatchBytes && l.recordCount <= pack.MaxItemCount &&
		l.rangeCount <= maxBatchRangeCount && l.pathBytes <= maxBatchPathBytes
}

// CompactionPlanner selects the next stripes of one collection to replace. It is for one call of Plan.
type CompactionPlanner struct {
	*RegionRules
	Request *pb.PlanCompactionRequest
	// Unless the compaction is requested, garbage and narrow layouts that are newer than DueNanos are left.
	DueNanos int64
	// Placement makes trial plans, which it charges to its table.
	Placement placement.Planner
	// IsUnrepairable, if set, reports whether a stripe has a lost group that no site can take.
	IsUnrepairable func(stripeID uint64) (bool, error)

	// CleanStripeIDs have a garbage mark, but no garbage.
	CleanStripeIDs []uint64
	// PartSweep drops parts of interrupted uploads from a stripe that must be replaced, or is nil.
	PartSweep    *pb.SweepBlobsCommand
	lastStripeID uint64
	// blocker tells why a stripe that must be replaced cannot be.
	blocker string
	// lostStripeID is the first stripe that must be replaced and is lost.
	lostStripeID uint64
	selection    *WiderData
	sources      []*compactionSource
	load         compactionLoad
	// unsaltedCursors is that of the response.
	unsaltedCursors map[string]uint64
}

// Plan returns a response without has_more.
func (p *CompactionPlanner) Plan() (*pb.PlanCompactionResponse, error) {
	header, err := keyspace.GetHeader(p.reader)
	if err != nil {
		return nil, err
	}
	p.lastStripeID = cmp.Or(p.Request.LastStripeId, header.LastStripeId)
	// A merge removes garbage too, so it precedes selectGarbage.
	steps := []func() error{
		p.selectUnrepairableStripe, p.selectSmallStripes, p.selectGarbage, p.selectNarrowStripe, p.selectUnsaltedStripes,
	}
	if p.Request.Narrowing != nil {
		steps = []func() error{p.selectWiderStripes}
	}
	if p.Request.IsRequested {
		p.DueNanos = math.MaxInt64
	}
	for _, selectSources := range steps {
		if err := selectSources(); err != nil {
			return nil, err
		}
		if len(p.sources) > 0 {
			plan, err := p.newPlan()
			return &pb.PlanCompactionResponse{Plan: plan, LastStripeId: p.lastStripeID, UnsaltedCursors: p.unsaltedCursors}, err
		}
	}
	return &pb.PlanCompactionResponse{
		Blocker: p.blocker, LostStripeId: p.lostStripeID, LastStripeId: p.lastStripeID,
	}, nil
}

// loadSource returns nil if the stripe cannot be replaced now, or not in this batch. With isRequired, it
// records an obstacle in p.blocker or p.lostStripeID.
func (p *CompactionPlanner) loadSource(stripeID uint64, isRequired bool) (*compactionSource, error) {
	if slices.Contains(p.Request.SkippedStripeIds, stripeID) {
		return nil, nil
	}
	stripe, err := stripestate.GetStripeWithoutHashes(p.reader, stripeID)
	if stripe.GetReferenceCount() == 0 {
		return nil, err
	}
	if limit, isLimited := p.Request.MaxSourceCounts[stripe.Region]; isLimited && len(p.sources) >= int(limit) {
		return nil, nil
	}
	if len(p.sources) > 0 {
		first := p.sources[0].stripe
		if stripe.FormatVersion != first.FormatVersion || stripe.Region != first.Region || stripe.KeyId != first.KeyId {
			return nil, nil
		}
	}
	obstacle := "is not readable"
	switch health := classifyStripe(p.table, stripe); {
	case health == CopyLost && isRequired:
		return p.loadLostSource(stripe)
	case health == CopyReadable:
		source, err := loadCompactionSource(p.reader, stripe, p.selection)
		if err != nil || source.userCount == stripe.ReferenceCount {
			return source, err
		}
		obstacle = "holds a part of a file that a protect has not finished; run that protect again"
		if isRequired && p.PartSweep == nil {
			if p.PartSweep, err = planPartSweep(p.reader, stripe); err != nil {
				return nil, err
			}
		}
	}
	if isRequired {
		p.blocker = fmt.Sprintf("stripe %d %s", stripeID, obstacle)
	}
	return nil, nil
}

// loadLostSource returns a source only if stripe needs no replacement, because its garbage mark is outdated.
func (p *CompactionPlanner) loadLostSource(stripe *pb.Stripe) (*compactionSource, error) {
	if p.selection == nil {
		source, err := loadCompactionSource(p.reader, stripe, nil)
		if err != nil || source.load.liveBytes >= keytable.GetOffset(stripe) {
			return source, err
		}
	}
	p.lostStripeID = cmp.Or(p.lostStripeID, stripe.Id)
	return nil, nil
}

// addSource reports whether the batch has room for source. An empty one has room for any.
func (p *CompactionPlanner) addSource(source *compactionSource) (isAdded bool) {
	load := p.load.addLoad(source.load)
	if len(p.sources) == maxBatchSourceCount || len(p.sources) > 0 && !load.fitsBatch() {
		return false
	}
	p.sources, p.load = append(p.sources, source), load
	return true
}

// mergeClass is what small stripes have in common if they merge.
type mergeClass struct {
	formatVersion uint32
	keyID         uint64
	tier          int
}

func (p *CompactionPlanner) selectSmallStripes() error {
	minCount := tierWidth
	if p.Request.IsRequested {
		minCount = 2
	}
	for _, region := range p.Regions {
		var classes []mergeClass
		idsByClass := map[mergeClass][]uint64{}
		lower, upper := encodeShapeKey(p.CollectionID, region, smallClass), encodeShapeKey(p.CollectionID, region, 1)
		err := scanMessages(p.reader, lower, upper, func(key []byte, shape *pb.StripeShape) error {
			class := mergeClass{formatVersion: shape.FormatVersion, keyID: shape.KeyId}
			if !p.Request.IsRequested {
				class.tier = (bits.Len64(shape.PayloadSize>>firstTierBits) + tierBits - 1) / tierBits
			}
			idsByClass[class] = append(idsByClass[class], keyspace.DecodeFinalNumber(key))
			if len(idsByClass[class]) == minCount {
				classes = append(classes, class)
			}
			if len(idsByClass[class]) == 2*maxBatchSourceCount+len(p.Request.SkippedStripeIds) {
				return kv.ErrStopScan
			}
			return nil
		})
		for _, class := range classes {
			if err == nil && len(p.sources) == 0 {
				err = p.selectMerge(idsByClass[class])
			}
		}
		if err != nil || len(p.sources) > 0 {
			return err
		}
	}
	return nil
}

// selectMerge selects at least two of stripeIDs, or none.
func (p *CompactionPlanner) selectMerge(stripeIDs []uint64) error {
	for _, stripeID := range stripeIDs {
		source, err := p.loadSource(stripeID, false)
		if err != nil {
			return err
		}
		if source == nil || stripeID > p.lastStripeID && !source.stripe.IsCompacted {
			continue
		}
		// Any two sources of at most half a batch fit.
		if source.load.addLoad(source.load).fitsBatch() && !p.addSource(source) {
			break
		}
	}
	if len(p.sources) == 1 {
		p.sources, p.load = nil, compactionLoad{}
	}
	return nil
}

func (p *CompactionPlanner) selectGarbage() error {
	prefix, examinedCount := keyspace.EncodeKey(keyspace.PrefixGarbage, p.CollectionID), uint64(0)
	return scanMessages(p.reader, prefix, kv.GetPrefixEnd(prefix), func(key []byte, mark *pb.GarbageMark) error {
		if mark.SinceNs > p.DueNanos {
			return nil
		}
		// Loading the next source costs as much as loading these, and it would hardly fit.
		if p.load.recordCount > pack.MaxItemCount*7/8 {
			return kv.ErrStopScan
		}
		source, err := p.loadSource(keyspace.DecodeFinalNumber(key), true)
		if source == nil || err != nil {
			return err
		}
		if source.load.liveBytes < keytable.GetOffset(source.stripe) {
			if !p.addSource(source) {
				return kv.ErrStopScan
			}
			return nil
		}
		p.CleanStripeIDs = append(p.CleanStripeIDs, source.stripe.Id)
		examinedCount += source.load.recordCount + source.load.rangeCount
		if examinedCount >= maxExaminedRecordCount || len(p.CleanStripeIDs) == maxBatchSourceCount {
			return kv.ErrStopScan
		}
		return nil
	})
}

// getReplaceableOverhead returns the least overhead from which a new stripe in region would save enough.
func (p *CompactionPlanner) getReplaceableOverhead(region string, payloadSize uint64) uint64 {
	trial := &pb.Stripe{CollectionId: p.CollectionID, Region: region, PayloadSize: payloadSize}
	if p.Placement.PlanStripe(trial) != nil {
		return math.MaxUint64
	}
	return getOverhead(trial.Layout)*minSavingDivisor/(minSavingDivisor-1) + 1
}

func (p *CompactionPlanner) selectNarrowStripe() error {
	for _, region := range p.Regions {
		lower := encodeShapeKey(p.CollectionID, region, p.getReplaceableOverhead(region, maxSmallPayloadSize))
		upper := kv.GetPrefixEnd(encodeShapeKey(p.CollectionID, region))
		err := scanMessages(p.reader, lower, upper, func(key []byte, shape *pb.StripeShape) error {
			if shape.CommittedNs > p.DueNanos || keyspace.DecodeFinalNumber(key) > p.lastStripeID {
				return nil
			}
			source, err := p.loadSource(keyspace.DecodeFinalNumber(key), false)
			if source == nil || err != nil {
				return err
			}
			// The sites of the wider layout may lack room for a stripe of this size.
			if getOverhead(source.stripe.Layout) >= p.getReplaceableOverhead(region, shape.PayloadSize) {
				p.sources = append(p.sources, source)
			}
			return kv.ErrStopScan
		})
		if err != nil || len(p.sources) > 0 {
			return err
		}
	}
	return nil
}

func (p *CompactionPlanner) selectWiderStripes() (err error) {
	narrowing := p.Request.Narrowing
	if p.selection, err = p.findMovableData(narrowing, narrowing.Paths, math.MaxUint64); err != nil {
		return err
	}
	for _, stripeID := range p.selection.MovableStripeIDs {
		source, err := p.loadSource(stripeID, true)
		if err != nil {
			return err
		}
		if source != nil && !p.addSource(source) {
			break
		}
	}
	return nil
}

// newPlan keeps the records in the order of their stripes, so that the versions of a file stay in sequence.
func (p *CompactionPlanner) newPlan() (*pb.CompactionPlan, error) {
	slices.SortFunc(p.sources, func(a, b *compactionSource) int { return cmp.Compare(a.stripe.Id, b.stripe.Id) })
	plan := &pb.CompactionPlan{RegionVersion: p.Version}
	narrowed := &pb.CompactionTarget{Region: p.Request.Narrowing.GetRegion()}
	remaining := &pb.CompactionTarget{Region: p.sources[0].stripe.Region}
	for _, source := range p.sources {
		if _, err := stripestate.LoadHashes(p.reader, source.stripe, source.stripe.Groups...); err != nil {
			return nil, err
		}
		p.table.Annotate(source.stripe)
		plan.Sources = append(plan.Sources, source.stripe)
		narrowed.Records = append(narrowed.Records, source.selectedRecords...)
		remaining.Records = append(remaining.Records, source.otherRecords...)
	}
	for _, target := range []*pb.CompactionTarget{narrowed, remaining} {
		for _, record := range target.Records {
			extent := record.Item.Extent
			extent.StripeId, extent.Offset, extent.LabelSalt = 0, target.PayloadSize, nil
			target.PayloadSize += getCompactedSize(record)
		}
		if len(target.Records) > 0 {
			plan.Targets = append(plan.Targets, target)
		}
	}
	return plan, nil
}
