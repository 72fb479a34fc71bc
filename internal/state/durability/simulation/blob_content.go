package simulation

import (
	"fmt"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

const (
	blobCollectionID = 2
	pageCount        = 3
	pageWidth        = 2
	segmentSize      = 100
)

var blobPaths = []string{"a", "b", "c", "d", "e"}

// fileContent has a number for each modelled block. A small file is only a root.
type fileContent struct {
	isSmall bool
	blocks  [pageCount][pageWidth]int
}

// blobTree maps each path to its content.
type blobTree map[string]fileContent

func (c fileContent) newFile(path string) *pb.FileVersion {
	hash := content.Sum(fmt.Append(nil, c))
	file := &pb.FileVersion{CollectionId: blobCollectionID, Path: []byte(path), Hash: hash[:], Size: 1}
	if !c.isSmall {
		file.Size = pageCount * blob.PageBlockCount * content.BlockSize
	}
	return file
}

// segment is what a writer has sealed: a root, a page, or a block with its number.
type segment struct {
	// location has the origin address, which is set once the stripe is reserved.
	location *pb.BlobRange
	number   int
	children []*segment
}

func (s *segment) listSubtree() []*segment {
	segments := []*segment{s}
	for _, child := range s.children {
		segments = append(segments, child.listSubtree()...)
	}
	return segments
}

// findSegment returns the segment that starts at offset in the payload of a stripe, or nil.
func (b *blobWorkload) findSegment(stripeID uint64, offset uint32) *segment {
	return b.segments[blob.Address{StripeID: stripeID, Offset: offset}]
}

// findRoot returns the root segment of header.
func (b *blobWorkload) findRoot(header *contentstate.Blob) *segment {
	return b.findSegment(header.Blob.Root.OriginStripeId, header.Blob.Root.OriginOffset)
}

// resolveFile follows the copy of a file to its segments as a reader does, and returns their stripes. It fails
// unless they have the expected content, and the blob's ranges cover them and nothing else.
func (b *blobWorkload) resolveFile(view kv.Reader, path string, expected fileContent) (stripeIDs []uint64, _ error) {
	file := expected.newFile(path)
	header := requireValue(contentstate.GetCopyBlob(view, requireValue(contentstate.GetCopy(view, blobCollectionID, file.Path, file.Hash))))
	if header == nil {
		return nil, fmt.Errorf("file %q is in use, but its copy or blob is deleted", path)
	}
	root, actual := b.findRoot(header), fileContent{isSmall: expected.isSmall}
	actual.blocks[0][0] = root.number
	for pageIndex, page := range root.children {
		for blockIndex, block := range page.children {
			actual.blocks[pageIndex][blockIndex] = block.number
		}
	}
	if actual != expected {
		return nil, fmt.Errorf("file %q has the content %v, expected %v", path, actual, expected)
	}
	ranges, unusedSize := requireValue(header.ListRanges(view)), uint32(0)
	for _, blobRange := range ranges {
		unusedSize += blobRange.Size
	}
	for _, used := range root.listSubtree() {
		start, end := used.location.OriginOffset, used.location.OriginOffset+used.location.Size
		rangeIndex := slices.IndexFunc(ranges, func(r *pb.BlobRange) bool {
			return r.OriginStripeId == used.location.OriginStripeId && r.OriginOffset <= start && end <= r.OriginOffset+r.Size
		})
		if rangeIndex < 0 {
			return nil, fmt.Errorf("range %v of %q is in use, but its blob lacks it", used.location, path)
		}
		located := contentstate.SliceRange(ranges[rangeIndex], uint64(start), uint64(end))
		stripeID := contentstate.GetRangeStripeID(located)
		if located.StripeId != 0 {
			start = located.Offset
		}
		if b.findSegment(stripeID, start) != used || !isCommitted(view, stripeID) || !requireValue(header.UsesStripe(view, stripeID)) {
			return nil, fmt.Errorf("range %v of %q is in use, but stripe %d does not have it", used.location, path, stripeID)
		}
		stripeIDs, unusedSize = append(stripeIDs, stripeID), unusedSize-located.Size
	}
	if unusedSize > 0 {
		return nil, fmt.Errorf("%d bytes that %q does not use are left behind in its blob", unusedSize, path)
	}
	return stripeIDs, nil
}

func isCommitted(view kv.Reader, stripeID uint64) bool {
	return requireValue(stripestate.GetStripeWithoutHashes(view, stripeID)).GetState() == pb.StripeState_STRIPE_STATE_COMMITTED
}
