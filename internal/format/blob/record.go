package blob

import (
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/pack"
)

// ListDescribedNodes returns, in record order, the segments that the item of a record locates: its pages, and
// its root if it has one. The pages locate the other blocks. Only the root has a chaining value.
func (r RecordKey) ListDescribedNodes(item *pb.PackItem, recordID Address) ([]Node, error) {
	file, record := item.GetFile(), item.GetRecord()
	errInvalid := func() error {
		return errcode.New(errcode.Corrupt, "the pages and the root of the record at offset %d of stripe %d do not fit "+
			"its %d bytes, or a blob of %d", recordID.Offset, recordID.StripeID, record.GetSize(), file.GetSize())
	}
	var nodes []Node
	totalSize := uint64(record.GetRootSize())
	for _, run := range record.GetPages() {
		for i := range run.GetPageCount() {
			page := Node{Position: Position{Tier: uint8(run.GetTier()), Index: run.GetFirstIndex() + i}}
			isInTree := run.GetTier() > 0 && run.GetTier() < uint32(GetRoot(file.GetSize()).Tier) &&
				content.HasPage(file.GetSize(), content.PageID{Tier: page.Tier - 1, Index: page.Index})
			if !isInTree || totalSize > uint64(record.GetSize()) {
				return nil, errInvalid()
			}
			page.Key, page.Size = r.DeriveKey(page.Position), uint32(page.GetPlainSize(file.GetSize())+SegmentOverhead)
			nodes, totalSize = append(nodes, page), totalSize+uint64(page.Size)
		}
	}
	if totalSize > uint64(record.GetSize()) {
		return nil, errInvalid()
	}
	next := Address{recordID.StripeID, recordID.Offset + record.GetSize() - uint32(totalSize)}
	for i := range nodes {
		nodes[i].Address = next
		next.Offset += nodes[i].Size
	}
	if record.GetRootSize() == 0 {
		return nodes, nil
	}
	next.Offset += pack.CapsuleSize
	root := NewRootNode(file, r.DeriveKey(GetRoot(file.GetSize())), next, record.GetRootSize()-pack.CapsuleSize)
	root.Checksum = record.GetChecksum()
	if root.Size < SegmentOverhead || int64(root.Size) > int64(root.GetPlainSize(file.GetSize())+SegmentOverhead) {
		return nil, errInvalid()
	}
	return append(nodes, root), nil
}
