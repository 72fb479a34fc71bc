package protect

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/pack"
)

// blobFile is a file whose blob is being planned.
type blobFile struct {
	*sourceFile
	// base is nil unless the blob reuses segments of its predecessor.
	base *baseBlob
	// resumedPages has the pages of tier 1 in resumedParts, by index and without chaining values.
	resumedPages map[uint64]blob.Node
	resumedParts []*pb.Extent

	// records are those of the units that have been packed. droppedRanges wait for the next.
	records       []*blobRecord
	droppedRanges []*pb.BlobRange
}

// planUnit is what is never split between stripes: a page of tier 1 with its blocks, a file of one block,
// or all the upper pages of a file.
type planUnit struct {
	file *blobFile
	top  *segment
	// The remaining fields are set by examineUnit. segments are the new ones, children before their page.
	segments      []*segment
	droppedRanges []*pb.BlobRange
	// chargedBytes is what the retained blocks take of the MemoryBudget.
	chargedBytes atomic.Int64
}

func (u *planUnit) hasRoot() bool { return u.top.Position == blob.GetRoot(u.file.version.GetSize()) }

// listUnits passes the units of the file to visit in order. It leaves out the pages that need no examination.
func (f *blobFile) listUnits(ctx context.Context, source content.Source, visit func(*planUnit) error) error {
	root := &segment{Node: blob.NewRootNode(f.version, pack.Key{}, blob.Address{}, 0)}
	if root.Tier > 1 {
		reader, err := source.OpenFile(ctx, f.version)
		if err != nil {
			return err
		}
		defer reader.Close()
		if err := f.walkUpperPage(ctx, reader, root, visit); err != nil {
			return err
		}
	}
	return visit(&planUnit{file: f, top: root})
}

func (f *blobFile) walkUpperPage(
	ctx context.Context, reader content.BlockReader, page *segment, visit func(*planUnit) error,
) error {
	if err := f.loadChildren(reader, page); err != nil {
		return err
	}
	changed := slices.DeleteFunc(slices.Clone(page.children), func(child *segment) bool {
		node, isResumed := f.resumedPages[child.Index]
		if isResumed = isResumed && child.Tier == 1; isResumed {
			node.ChainingValue = child.ChainingValue
			child.Node = node
		}
		return isResumed
	})
	if f.base != nil {
		// A resumed part may have replaced a descendant of an unchanged upper page.
		mayReuse := page.Tier == 2 || f.resumedPages == nil
		var err error
		if changed, err = f.base.reusePages(ctx, changed, mayReuse); err != nil {
			return err
		}
	}
	for _, child := range changed {
		var err error
		switch {
		case f.hasFailed.Load():
		case child.Tier == 1:
			err = visit(&planUnit{file: f, top: child})
		default:
			err = f.walkUpperPage(ctx, reader, child, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// loadChildren makes page a new one, whose children have only their positions and chaining values.
func (f *blobFile) loadChildren(reader content.BlockReader, page *segment) error {
	values, err := reader.ReadChainingValues(content.PageID{Tier: page.Tier - 1, Index: page.Index})
	if err != nil {
		return err
	}
	page.isNew, page.Size = true, uint32(page.GetPlainSize(f.version.GetSize())+blob.SegmentOverhead)
	page.children = make([]*segment, len(values))
	for i, value := range values {
		page.children[i] = &segment{Node: blob.Node{Position: page.GetChild(i), Entry: blob.Entry{ChainingValue: value}}}
	}
	return nil
}

// examineUnit decides which segments of the unit are new, and their sizes.
func (u *planUnit) examineUnit(ctx context.Context, source content.Source, retainedBytes *quotaAccount) error {
	mayRetain := func(size int) bool {
		isCharged := retainedBytes.tryCharge(int64(size))
		if isCharged {
			u.chargedBytes.Add(int64(size))
		}
		return isCharged
	}
	if u.top.Tier <= 1 {
		reader, err := source.OpenFile(ctx, u.file.version)
		if err != nil {
			return err
		}
		defer reader.Close()
		if u.top.Tier == 0 {
			err = examineBlock(reader, u.file.version, u.top, mayRetain)
		} else {
			err = u.examinePage(ctx, reader, mayRetain)
		}
		if err != nil {
			return err
		}
	}
	u.addNewSegments(u.top)
	if u.file.base == nil || !u.hasRoot() {
		return nil
	}
	dropped, err := u.file.base.listRemainingDrops(ctx, u.file.version.GetSize())
	u.droppedRanges = append(u.droppedRanges, dropped...)
	return err
}

func (u *planUnit) examinePage(ctx context.Context, reader content.BlockReader, mayRetain func(size int) bool) (err error) {
	page := u.top
	if err := u.file.loadChildren(reader, page); err != nil {
		return err
	}
	changed := page.children
	if u.file.base != nil {
		if changed, u.droppedRanges, err = u.file.base.reuseBlocks(ctx, page); err != nil {
			return err
		}
	}
	if err := examineBlocks(ctx, reader, u.file.version, changed, mayRetain); err != nil {
		return err
	}
	if page.isNew && !u.hasRoot() && !slices.ContainsFunc(page.children, func(s *segment) bool { return !s.IsHole() }) {
		page.isNew, page.Size, page.children = false, 0, nil
	}
	return nil
}

func (u *planUnit) addNewSegments(top *segment) {
	// The pages of tier 1 beneath an upper page are units of their own.
	if top.Tier != 2 {
		for _, child := range top.children {
			u.addNewSegments(child)
		}
	}
	if top.isNew {
		u.segments = append(u.segments, top)
	}
}
