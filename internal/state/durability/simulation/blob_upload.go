package simulation

import (
	"bytes"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// upload is the progress of one file of a protect.
type upload struct {
	file    *pb.FileVersion
	content fileContent
	// isPlanned is set once the fields below are, and isLinked tells that the plan found a usable blob.
	isPlanned, isLinked bool
	// base is the root of the predecessor, or nil.
	base        *segment
	baseHash    []byte
	degradedIDs []uint64
	// pages are those that have committed, in parts, or are reused.
	pages [pageCount]*segment
	parts []*pb.Extent
	// item is in the stripe that is being written, with newSegments and the page at pageIndex.
	item        *pb.PackItem
	newSegments []*segment
	pageIndex   int
}

// planUpload decides from view, which may be stale, what the file reuses.
func (b *blobWorkload) planUpload(view kv.Reader, u *upload) {
	judge := requireValue(contentstate.NewReuseJudge(view, requireValue(keyspace.LoadSiteTable(view)), blobCollectionID))
	tree := requireValue(contentstate.NewTreeReader(view, blobCollectionID))
	plan := requireValue(judge.PlanBlob(tree, contentstate.NewBlobCursor(view), u.file, region))
	u.isPlanned, u.isLinked = true, plan.GetIsSaved()
	if predecessor := plan.GetPredecessor(); predecessor != nil {
		u.base = b.findRoot(requireValue(contentstate.GetBlob(view, blobCollectionID, predecessor.Hash)))
		u.baseHash, u.degradedIDs = predecessor.Hash, plan.DegradedOriginStripeIds
		for pageIndex, page := range u.base.children {
			if !slices.Contains(u.listReusableBlocks(pageIndex), nil) && !u.isDegraded(page) {
				u.pages[pageIndex] = page
			}
		}
	}
	for _, part := range plan.GetParts() {
		extent, pageIndex := part.Extent, part.Extent.FirstBlock/blob.PageBlockCount
		if u.pages[pageIndex] == nil && bytes.Equal(part.Record.BaseHash, u.baseHash) {
			b.Counts["blob: part resumed"]++
			u.pages[pageIndex] = b.findSegment(extent.StripeId, uint32(extent.Offset)+part.Record.Size-segmentSize)
			u.parts = append(u.parts, extent)
		}
	}
}

func (u *upload) isDegraded(s *segment) bool {
	return slices.Contains(u.degradedIDs, s.location.OriginStripeId)
}

// listReusableBlocks has nil for each block of a page that must be sent.
func (u *upload) listReusableBlocks(pageIndex int) []*segment {
	blocks := make([]*segment, pageWidth)
	for i := 0; i < pageWidth && u.base != nil; i++ {
		if block := u.base.children[pageIndex].children[i]; block.number == u.content.blocks[pageIndex][i] && !u.isDegraded(block) {
			blocks[i] = block
		}
	}
	return blocks
}

func (u *upload) addSegment(size uint32, number int, children []*segment) *segment {
	added := &segment{location: &pb.BlobRange{OriginOffset: u.item.Record.Size, Size: size}, number: number, children: children}
	u.item.Record.Size, u.newSegments = u.item.Record.Size+size, append(u.newSegments, added)
	return added
}

func (u *upload) addPage(pageIndex int) *segment {
	blocks, record := u.listReusableBlocks(pageIndex), u.item.Record
	for i, block := range blocks {
		if block != nil {
			continue
		}
		blocks[i] = u.addSegment(segmentSize, u.content.blocks[pageIndex][i], nil)
		if u.base != nil {
			record.DroppedRanges = append(record.DroppedRanges, u.base.children[pageIndex].children[i].location)
		}
	}
	if u.base != nil {
		record.DroppedRanges = append(record.DroppedRanges, u.base.children[pageIndex].location)
	}
	return u.addSegment(segmentSize, 0, blocks)
}

// encodeRecord sets item to the next part, or to the root with all pages that are left.
func (u *upload) encodeRecord(prefersPart bool) {
	u.item, u.newSegments = &pb.PackItem{File: u.file, Extent: &pb.Extent{}, Record: &pb.BlobRecord{BaseHash: u.baseHash}}, nil
	if u.pageIndex = slices.Index(u.pages[:], nil); u.pageIndex >= 0 && prefersPart && !u.content.isSmall {
		u.item.Extent.FirstBlock, u.item.Extent.BlockCount = uint64(u.pageIndex)*blob.PageBlockCount, blob.PageBlockCount
		u.addPage(u.pageIndex)
		return
	}
	var pages []*segment
	for pageIndex, page := range u.pages {
		if page == nil && !u.content.isSmall {
			page = u.addPage(pageIndex)
		}
		if page != nil {
			pages = append(pages, page)
		}
	}
	u.addSegment(durabilitytest.RootSize, u.content.blocks[0][0], pages)
	record := u.item.Record
	record.RootSize, record.Parts = durabilitytest.RootSize, u.parts
	if u.base != nil {
		record.DroppedRanges = append(record.DroppedRanges, u.base.location)
	}
}

// sealRecord gives the new segments their addresses in stripeID.
func (b *blobWorkload) sealRecord(u *upload, stripeID uint64) {
	u.item.Extent.StripeId = stripeID
	for _, sealed := range u.newSegments {
		sealed.location.OriginStripeId = stripeID
		sealed.location.OriginOffset += uint32(u.item.Extent.Offset)
		b.segments[blob.Address{StripeID: stripeID, Offset: sealed.location.OriginOffset}] = sealed
	}
}

// finishRecord follows the commit of item, and reports whether the file is saved.
func (b *blobWorkload) finishRecord(u *upload) bool {
	item := u.item
	u.item = nil
	switch {
	case item.Abandoned:
		*u = upload{file: u.file, content: u.content, isPlanned: true}
		return false
	case item.Record.RootSize == 0:
		u.pages[u.pageIndex], u.parts = u.newSegments[len(u.newSegments)-1], append(u.parts, item.Extent)
		return false
	case u.base != nil:
		b.Counts["blob: saved with reuse"]++
	}
	b.Counts["blob: saved"]++
	return true
}
