package protect

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
)

const (
	// maxBaseSizeRatio keeps the pages that a truncation must read, to drop their blocks, below a third of
	// the new content.
	maxBaseSizeRatio = 1024
	// maxProbedPageCount changed pages without a common block make a file count as rewritten.
	maxProbedPageCount = 32
	// A page reuses blocks of at most minSourceStripeLimit stripes, and one more per blocksPerSourceStripe.
	minSourceStripeLimit  = 4
	blocksPerSourceStripe = 16
)

var errBaseUnreadable = errors.New("the table of the previous version cannot be read")

// pageReader returns the children of each of pages, or nil for a hole.
type pageReader func(ctx context.Context, pages []blob.Node) ([][]blob.Node, error)

// baseBlob is the predecessor whose segments a new blob reuses. It reads a page when it is first needed.
// It is safe for concurrent use.
type baseBlob struct {
	version *pb.FileVersion
	// root has the address and the size of the capsule and the root segment together.
	root      blob.Node
	readPages pageReader
	// degradedStripeIDs are origin stripes that must not be reused. With any, every page is read.
	degradedStripeIDs []uint64

	// readMutex is held during readPages.
	readMutex sync.Mutex
	mutex     sync.Mutex
	children  map[blob.Position][]blob.Node
	// reusedPages has the upper pages that the new blob keeps with everything beneath them.
	reusedPages map[blob.Position]bool
}

func newBaseBlob(plan *pb.BlobPlan, root *pb.BlobRange, rootChildren []blob.Node, readPages pageReader) *baseBlob {
	base := &baseBlob{
		version: plan.GetPredecessor(), readPages: readPages, degradedStripeIDs: plan.GetDegradedOriginStripeIds(),
		reusedPages: map[blob.Position]bool{},
	}
	base.root.Position, base.root.Size = blob.GetRoot(base.version.GetSize()), root.GetSize()
	base.root.Address = blob.Address{StripeID: root.GetOriginStripeId(), Offset: root.GetOriginOffset()}
	base.children = map[blob.Position][]blob.Node{base.root.Position: rootChildren}
	return base
}

// findNode returns the base's node at position. It is a hole without a chaining value if the base has none.
func (b *baseBlob) findNode(ctx context.Context, position blob.Position) (blob.Node, error) {
	if position == b.root.Position {
		return b.root, nil
	}
	if position.Tier >= b.root.Tier {
		return blob.Node{Position: position}, nil
	}
	parent := blob.Position{Tier: position.Tier + 1, Index: position.Index / content.PageWidth}
	siblings, err := b.getChildren(ctx, parent)
	if index := int(position.Index % content.PageWidth); index < len(siblings) {
		return siblings[index], err
	}
	return blob.Node{Position: position}, err
}

// getChildren returns nil if the base has no page at position.
func (b *baseBlob) getChildren(ctx context.Context, position blob.Position) ([]blob.Node, error) {
	page, err := b.findNode(ctx, position)
	if err == nil {
		err = b.loadPages(ctx, []blob.Node{page})
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.children[position], err
}

// loadPages reads those of pages that are neither holes nor in memory, in one batch.
func (b *baseBlob) loadPages(ctx context.Context, pages []blob.Node) error {
	b.mutex.Lock()
	pages = slices.DeleteFunc(slices.Clone(pages), func(page blob.Node) bool {
		return page.IsHole() || b.children[page.Position] != nil
	})
	b.mutex.Unlock()
	if len(pages) == 0 {
		return nil
	}
	b.readMutex.Lock()
	children, err := b.readPages(ctx, pages)
	b.readMutex.Unlock()
	if err != nil {
		return fmt.Errorf("%w: %w", errBaseUnreadable, err)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for i, page := range pages {
		b.children[page.Position] = children[i]
	}
	return nil
}

// takeChildren is getChildren for the last use of a page of tier 1, which then leaves the memory.
func (b *baseBlob) takeChildren(ctx context.Context, position blob.Position) ([]blob.Node, error) {
	children, err := b.getChildren(ctx, position)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.children, position)
	return children, err
}

// canReuse is false for the root, whose node has no chaining value.
func (b *baseBlob) canReuse(node blob.Node, chainingValue content.Hash) bool {
	return node.ChainingValue == chainingValue && (node.IsHole() || !slices.Contains(b.degradedStripeIDs, node.StripeID))
}

// reusePages gives those of pages that the base has their entries, and returns the others, after it has
// loaded the base's pages at their positions. pages have one parent.
func (b *baseBlob) reusePages(ctx context.Context, pages []*segment, mayReuse bool) (changed []*segment, _ error) {
	var replaced []blob.Node
	for _, page := range pages {
		node, err := b.findNode(ctx, page.Position)
		if err != nil {
			return nil, err
		}
		if !mayReuse || !b.canReuse(node, page.ChainingValue) || len(b.degradedStripeIDs) > 0 && !node.IsHole() {
			changed, replaced = append(changed, page), append(replaced, node)
			continue
		}
		if page.Node = node; page.Tier > 1 {
			b.mutex.Lock()
			b.reusedPages[page.Position] = true
			b.mutex.Unlock()
		}
	}
	return changed, b.loadPages(ctx, replaced)
}

// reuseBlocks gives the children of a page of tier 1 that the base has their entries, and page too if that
// is all of them. It returns the other children, and the ranges of the base that page replaces.
func (b *baseBlob) reuseBlocks(
	ctx context.Context, page *segment,
) (changed []*segment, dropped []*pb.BlobRange, _ error) {
	basePage, err := b.findNode(ctx, page.Position)
	if err != nil {
		return nil, nil, err
	}
	baseBlocks, err := b.takeChildren(ctx, page.Position)
	if err != nil {
		return nil, nil, err
	}
	isEqual := func(i int) bool {
		return i < min(len(baseBlocks), len(page.children)) && b.canReuse(baseBlocks[i], page.children[i].ChainingValue)
	}
	equalCount, blockCountByStripe := 0, map[uint64]int{}
	for i, block := range baseBlocks {
		if isEqual(i) {
			if equalCount++; !block.IsHole() {
				blockCountByStripe[block.StripeID]++
			}
		}
	}
	if equalCount == len(page.children) && b.canReuse(basePage, page.ChainingValue) {
		page.Node, page.isNew, page.children = basePage, false, nil
		return nil, nil, nil
	}
	dropFragmentingStripes(blockCountByStripe, minSourceStripeLimit+len(page.children)/blocksPerSourceStripe)
	for i := range max(len(baseBlocks), len(page.children)) {
		if isEqual(i) && (baseBlocks[i].IsHole() || blockCountByStripe[baseBlocks[i].StripeID] > 0) {
			page.children[i].Node = baseBlocks[i]
			continue
		}
		if i < len(page.children) {
			changed = append(changed, page.children[i])
		}
		if i < len(baseBlocks) {
			dropped = appendRange(dropped, baseBlocks[i])
		}
	}
	return changed, appendRange(dropped, basePage), nil
}

// dropFragmentingStripes leaves the largest half of limit stripes, if there are more than limit. The blocks of
// the others are sent again, and so end up together. This bounds the stripes that a read of any version needs.
func dropFragmentingStripes(blockCountByStripe map[uint64]int, limit int) {
	if len(blockCountByStripe) <= limit {
		return
	}
	stripeIDs := slices.SortedFunc(maps.Keys(blockCountByStripe), func(a, b uint64) int {
		return cmp.Or(blockCountByStripe[b]-blockCountByStripe[a], cmp.Compare(a, b))
	})
	for _, stripeID := range stripeIDs[limit/2:] {
		delete(blockCountByStripe, stripeID)
	}
}

// listRemainingDrops returns the ranges that no page of tier 1 of a blob of newSize bytes accounts for: the
// base's replaced upper pages, and everything past the new end.
func (b *baseBlob) listRemainingDrops(ctx context.Context, newSize uint64) ([]*pb.BlobRange, error) {
	var dropped []*pb.BlobRange
	var dropPages func([]blob.Node) error
	dropPages = func(pages []blob.Node) error {
		b.mutex.Lock()
		pages = slices.DeleteFunc(slices.Clone(pages), func(page blob.Node) bool {
			isWithinFile := page.Index*blob.PageBlockCount < content.GetBlockCount(newSize)
			return b.reusedPages[page.Position] || page.Tier == 1 && isWithinFile
		})
		b.mutex.Unlock()
		if err := b.loadPages(ctx, pages); err != nil {
			return err
		}
		for _, page := range pages {
			var children []blob.Node
			var err error
			if page.Tier == 1 {
				children, err = b.takeChildren(ctx, page.Position)
				for _, block := range children {
					dropped = appendRange(dropped, block)
				}
			} else if children, err = b.getChildren(ctx, page.Position); err == nil {
				err = dropPages(children)
			}
			if err != nil {
				return err
			}
			dropped = appendRange(dropped, page)
		}
		dropped = mergeRanges(dropped)
		return nil
	}
	err := dropPages([]blob.Node{b.root})
	return dropped, err
}

// sharesContent reports whether the file of reader has a segment of the base. It gives up after
// maxProbedPageCount pages of each tier, since reading the table of a rewritten file gains nothing.
func (b *baseBlob) sharesContent(ctx context.Context, reader content.BlockReader, root blob.Position) (bool, error) {
	pages := []blob.Position{{Tier: min(root.Tier, b.root.Tier)}}
	for len(pages) > 0 && pages[0].Tier > 0 {
		var changed []blob.Node
		for _, page := range pages {
			values, err := reader.ReadChainingValues(content.PageID{Tier: page.Tier - 1, Index: page.Index})
			if err != nil {
				return false, err
			}
			children, err := b.getChildren(ctx, page)
			if err != nil {
				return false, err
			}
			for i, child := range children[:min(len(children), len(values))] {
				if child.IsHole() {
					continue
				}
				if b.canReuse(child, values[i]) {
					return true, nil
				}
				if child.Tier > 0 && len(changed) < maxProbedPageCount {
					changed = append(changed, child)
				}
			}
		}
		if err := b.loadPages(ctx, changed); err != nil {
			return false, err
		}
		pages = pages[:0]
		for _, page := range changed {
			pages = append(pages, page.Position)
		}
	}
	return false, nil
}

// appendRange appends the range of the segment of node, unless that is a hole.
func appendRange(ranges []*pb.BlobRange, node blob.Node) []*pb.BlobRange {
	if node.IsHole() {
		return ranges
	}
	return appendMerged(ranges, &pb.BlobRange{OriginStripeId: node.StripeID, OriginOffset: node.Offset, Size: node.Size})
}

func appendMerged(ranges []*pb.BlobRange, next *pb.BlobRange) []*pb.BlobRange {
	if len(ranges) > 0 {
		last := ranges[len(ranges)-1]
		if last.OriginStripeId == next.OriginStripeId && last.OriginOffset+last.Size == next.OriginOffset {
			last.Size += next.Size
			return ranges
		}
	}
	return append(ranges, next)
}

// mergeRanges sorts disjoint ranges by origin address, and joins the adjacent ones.
func mergeRanges(ranges []*pb.BlobRange) (merged []*pb.BlobRange) {
	slices.SortFunc(ranges, func(a, b *pb.BlobRange) int {
		return cmp.Or(cmp.Compare(a.OriginStripeId, b.OriginStripeId), cmp.Compare(a.OriginOffset, b.OriginOffset))
	})
	for _, next := range ranges {
		merged = appendMerged(merged, next)
	}
	return merged
}
