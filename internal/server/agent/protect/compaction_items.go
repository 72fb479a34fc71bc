package protect

import (
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// The items of a target say where its bytes came from, and nothing opens a moved record to check that. So they and the
// pieces are derived from the plan once more before the commit.

// sumPlan covers the targets. The reads of the sources are compared with their hashes.
func sumPlan(plan *pb.CompactionPlan) uint64 {
	digest := xxhash.New()
	var buffer []byte
	for _, target := range plan.Targets {
		for _, record := range target.Records {
			buffer, _ = proto.MarshalOptions{Deterministic: true}.MarshalAppend(buffer[:0], record) // It has been decoded.
			_, _ = digest.Write(buffer)
		}
	}
	return digest.Sum64()
}

// verifyItems requires that the items and pieces of p are still those of the plan that the core sent.
func (p *compactedPayload) verifyItems(stripeID uint64) error {
	var pieces []*piece
	for index, record := range p.target.Records {
		expected, actual := proto.CloneOf(record.Item), p.items[index]
		expected.Extent.StripeId, expected.Extent.LabelSalt = stripeID, actual.Extent.LabelSalt
		if moved := expected.Record.GetMoved(); moved != nil {
			moved.MaskedKey = actual.Record.GetMoved().GetMaskedKey()
		}
		if !proto.Equal(expected, actual) {
			return newWriterFault("item %d of stripe %d differs from its plan", index, stripeID)
		}
		pieces = append(pieces, splitRecord(record, index)...)
	}
	hasEqualPosition := func(a, b *piece) bool {
		return a.Range == b.Range && a.targetOffset == b.targetOffset && a.recordIndex == b.recordIndex && a.blockIndex == b.blockIndex
	}
	if !slices.EqualFunc(pieces, p.pieces, hasEqualPosition) || sumPlan(p.content.plan) != p.content.planChecksum {
		return newWriterFault("the plan of stripe %d has changed since it was received", stripeID)
	}
	return p.verifyMaskedKeys()
}
