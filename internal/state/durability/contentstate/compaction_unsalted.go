package contentstate

import (
	"maps"
	"math"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// hasUnsaltedNeighbours reports whether a stripe has several records of format 1 without a label salt. The reader of
// one can then confirm a guess of another's content.
func hasUnsaltedNeighbours(reader kv.Reader, stripeID uint64) (bool, error) {
	stripe, err := stripestate.GetStripeWithoutHashes(reader, stripeID)
	if stripe.GetReferenceCount() == 0 || stripe.FormatVersion == blob.FormatVersion {
		return false, err
	}
	unsaltedCount := 0
	err = stripestate.ScanPackItems(reader, stripeID, func(item *pb.PackItem) error {
		if len(item.Extent.LabelSalt) > 0 || unsaltedCount > 1 {
			return kv.ErrStopScan
		}
		unsaltedCount++
		return nil
	})
	return unsaltedCount > 1, err
}

// selectUnsaltedStripes continues from Request.UnsaltedCursors, so that a run reads each manifest about once.
func (p *CompactionPlanner) selectUnsaltedStripes() error {
	if !p.Request.IsRequested || !p.Request.SaltsLabels {
		return nil
	}
	p.unsaltedCursors = map[string]uint64{}
	maps.Copy(p.unsaltedCursors, p.Request.UnsaltedCursors)
	for _, region := range p.Regions {
		prefix, firstID := encodeSummaryPrefix(p.CollectionID, region), uint64(math.MaxUint64)
		lower := keyspace.AppendNumbers(encodeSummaryPrefix(p.CollectionID, region), p.unsaltedCursors[region])
		err := kv.ScanRange(p.reader, lower, kv.GetPrefixEnd(prefix), func(key, _ []byte) error {
			stripeID := keyspace.DecodeFinalNumber(key)
			if isSelected, err := hasUnsaltedNeighbours(p.reader, stripeID); !isSelected || err != nil {
				return err
			}
			firstID = min(firstID, stripeID)
			source, err := p.loadSource(stripeID, true)
			if err == nil && source != nil && classifyStripe(p.table, source.stripe) == CopyReadable && !p.addSource(source) {
				return kv.ErrStopScan
			}
			return err
		})
		if p.unsaltedCursors[region] = firstID; err != nil || len(p.sources) > 0 {
			return err
		}
	}
	return nil
}
