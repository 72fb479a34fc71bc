package contentstate

import (
	"maps"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// listTracedSpans returns the bytes of stripe that held the content of a selected copy before its blob was replaced or
// deleted. Other versions may still use them, and they must move with the copy. w may be nil.
func (w *WiderData) listTracedSpans(reader kv.Reader, stripe *pb.Stripe) (spans []span, _ error) {
	if w == nil || len(w.tracedHashes[stripe.Id]) == 0 {
		return nil, nil
	}
	hashes := w.tracedHashes[stripe.Id]
	unlocated := maps.Clone(hashes)
	for hash := range hashes {
		traced, err := loadTracedSpans(reader, stripe.CollectionId, []byte(hash), stripe.Id)
		if err != nil {
			return nil, err
		}
		if spans = append(spans, traced...); len(traced) > 0 {
			delete(unlocated, hash)
		}
	}
	var reusable []span
	err := stripestate.ScanPackItems(reader, stripe.Id, func(item *pb.PackItem) error {
		record := span{item.Extent.Offset, item.Extent.Offset}
		for _, run := range GetMovedRecord(item).Runs {
			record.end += run.Length
		}
		if hashes[string(item.File.Hash)] {
			spans = append(spans, record)
			if len(item.Record.BaseHash) == 0 {
				delete(unlocated, string(item.File.Hash))
			}
		} else if hasSeveralBlocks(item.File) {
			reusable = append(reusable, record)
		}
		return nil
	})
	// A trace from before version.V5 does not tell which records the blob has reused.
	if len(unlocated) > 0 {
		spans = append(spans, reusable...)
	}
	return spans, err
}
