package fetch

import (
	"iter"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/pack"
)

const (
	// maxPlanBlockCount bounds the blocks whose page entries one plan holds, at about 5 MiB for 4 GiB of content.
	maxPlanBlockCount = 64 * blob.PageBlockCount
	// minScatteredRunWeight is the share of maxPlanBlockCount that a blob of several records takes. It bounds the
	// output files that are open while their blocks arrive from different stripes.
	minScatteredRunWeight = maxPlanBlockCount / 64
	// pageReadAheadBlockCount is the unit in which a long range read loads pages, so that few parts wait for any.
	pageReadAheadBlockCount = 16 * blob.PageBlockCount
	// maxConcurrentPageStripeCount bounds the stripes from which one job reads pages at once.
	maxConcurrentPageStripeCount = 32
)

// blockRun selects the missing blocks in [firstBlock, endBlock) of file.
type blockRun struct {
	file                 *file
	firstBlock, endBlock uint64
}

// nodeRead is a block or a page of the blob of a run. A root has no key.
type nodeRead struct {
	blockRun
	blob.Node
	// children is set once a page has been verified.
	children []blob.Node
	// isOptional marks a page that is read ahead for a later job.
	isOptional bool
	// isPredicted marks a block whose page has yet to give its key and chaining value.
	isPredicted bool
	// isForReuse marks a page whose entries a writer copies.
	isForReuse bool
}

// getRun returns all requested blocks of f.
func (f *file) getRun() blockRun { return blockRun{f, f.firstBlock, f.endBlock} }

func (f *file) getSize() uint64 { return f.entry.GetFile().GetSize() }

// hasPages reports whether the durable copy of f is a blob of several blocks.
func (f *file) hasPages() bool { return f.entry.GetBlob() != nil && f.getSize() > content.BlockSize }

// lacksBlocks reports whether a block of r in [firstBlock, endBlock) is missing.
func (r blockRun) lacksBlocks(firstBlock, endBlock uint64) bool {
	_, blockCount := r.file.findMissingRun(max(firstBlock, r.firstBlock), min(endBlock, r.endBlock))
	return blockCount > 0
}

func (r blockRun) newRootRead() *nodeRead {
	entry := r.file.entry
	address := blob.GetRangeOrigin(entry.GetBlob().GetRoot())
	address.Offset += pack.CapsuleSize
	size := entry.GetBlob().GetRoot().GetSize() - pack.CapsuleSize
	return &nodeRead{blockRun: r, Node: blob.NewRootNode(entry.GetFile(), pack.Key{}, address, size)}
}

func (n *nodeRead) isIncomplete() bool {
	if n.Tier > 0 {
		return n.children == nil && !n.isOptional
	}
	return n.lacksBlocks(n.Index, n.Index+1)
}

// splitRuns returns the runs of each plan, in the order of requested.
func splitRuns(requested []blockRun) iter.Seq[[]blockRun] {
	return func(yield func([]blockRun) bool) {
		var runs []blockRun
		var weight uint64
		for _, whole := range requested {
			f := whole.file
			run := blockRun{file: f, endBlock: whole.firstBlock}
			for run.endBlock < whole.endBlock && f.canUse(&f.durableErr) {
				run.firstBlock, run.endBlock = run.endBlock, whole.endBlock
				if f.hasPages() {
					pageIndex := (run.firstBlock + maxPlanBlockCount - weight - 1) / blob.PageBlockCount
					run.endBlock = min(whole.endBlock, (pageIndex+1)*blob.PageBlockCount)
				}
				if !run.lacksBlocks(run.firstBlock, run.endBlock) {
					continue
				}
				runs, weight = append(runs, run), weight+run.getWeight()
				if weight >= maxPlanBlockCount {
					if !yield(runs) {
						return
					}
					runs, weight = nil, 0
				}
			}
		}
		if len(runs) > 0 {
			yield(runs)
		}
	}
}

func (r blockRun) getWeight() uint64 {
	header := r.file.entry.GetBlob()
	switch {
	case !r.file.hasPages():
		return 0
	case header.GetHasMoreRanges() || len(header.GetRanges()) > 1:
		return max(r.endBlock-r.firstBlock, minScatteredRunWeight)
	}
	return r.endBlock - r.firstBlock
}

// walkTables returns the entries of the missing blocks of those runs that have pages. It reads one tier of
// all their tables at a time. A hole may be a page.
func (j *job) walkTables(runs []blockRun) (blocks, holes []*nodeRead) {
	var pages []*nodeRead
	for _, run := range runs {
		if run.file.hasPages() {
			pages = append(pages, run.newRootRead())
		}
	}
	for len(pages) > 0 && j.ctx.Err() == nil {
		j.loadPages(pages)
		var lowerPages []*nodeRead
		for _, page := range pages {
			aheadEnd := min(((page.endBlock-1)/pageReadAheadBlockCount+1)*pageReadAheadBlockCount, j.rangeEndBlock)
			for _, child := range page.children {
				firstBlock, endBlock := child.GetBlockRange(page.file.getSize())
				isNeeded := page.lacksBlocks(firstBlock, endBlock)
				isAhead := child.Tier == 1 && !child.IsHole() && firstBlock >= page.endBlock && firstBlock < aheadEnd
				if !isNeeded && !isAhead {
					continue
				}
				switch read := (&nodeRead{blockRun: page.blockRun, Node: child, isOptional: isAhead}); {
				case child.IsHole():
					holes = append(holes, read)
				case child.Tier == 0:
					blocks = append(blocks, read)
				default:
					lowerPages = append(lowerPages, read)
				}
			}
		}
		pages = lowerPages
	}
	return blocks, holes
}

// loadPages sets the children of each page, or records an error of its file. The pages are few, and every
// block waits for them, so they bypass the windows.
func (j *job) loadPages(pages []*nodeRead) {
	plan := &stripePlan{job: j}
	var lowerPages []*nodeRead
	for _, page := range pages {
		page.children = j.tables.getChildren(page.Node)
		switch {
		case page.children != nil:
		case page.Position == blob.GetRoot(page.file.getSize()):
			plan.addRoot(page)
		default:
			lowerPages = append(lowerPages, page)
		}
	}
	plan.addNodes(lowerPages)
	j.planSeedRequests(plan.tasks)
	var running errgroup.Group
	running.SetLimit(maxConcurrentPageStripeCount)
	for _, task := range plan.tasks {
		task.bypassesWindow, task.isForPages = true, true
		running.Go(func() error {
			if err := j.pageSockets.Acquire(j.ctx, 1); err != nil {
				return err
			}
			defer j.pageSockets.Release(1)
			return task.runTask()
		})
	}
	_ = running.Wait()
}

// getRootKey derives the key of the root of r's blob from the seed of the stripe that holds it now.
func (r *record) getRootKey(seed pack.Seed) pack.Key {
	header := r.file.entry.GetBlob()
	recordID := blob.GetRootRecordID(header)
	if masked := header.GetMaskedRecordKey(); len(masked) == len(blob.RecordKey{}) {
		return blob.RecordKey(masked).ApplyMask(seed, recordID).DeriveKey(r.root.Position)
	}
	return blob.DeriveRecordKey(seed, recordID).DeriveKey(r.root.Position)
}

// openNode verifies the segment of read with key, and delivers a block or keeps the children of a page.
// buffer has blob.BlockBufferSize bytes.
func (j *job) openNode(read *nodeRead, key pack.Key, ciphertext, buffer []byte) error {
	node := read.Node
	node.Key = key
	if node.Tier == 0 {
		data, err := blob.OpenBlock(buffer, read.file.getSize(), node, ciphertext)
		if err == nil {
			j.deliverBlock(read.file, node.Index, data, &j.counters.DurableBytes)
		}
		return err
	}
	openPage := blob.OpenPage
	if read.isForReuse {
		openPage = blob.OpenPageForReuse
	}
	children, err := openPage(read.file.getSize(), node, ciphertext)
	if err == nil {
		read.children = children
		j.tables.putChildren(node, children)
	}
	return err
}

// confirmAccess stands for the stores' authorization of a range read of f that needs no fragment. Its entry and
// its pages may have been cached before a revocation.
func (j *job) confirmAccess(f *file) (isAuthorized bool) {
	if j.rangeEndBlock == 0 {
		return true
	}
	_, err := j.locateRanges(f, nil)
	if err != nil && !j.isReadCanceled() {
		f.recordError(&f.durableErr, err)
	}
	return err == nil
}

var zeroBlock [content.BlockSize]byte

// restoreHole verifies that the content beneath hole is zeros, and delivers its missing blocks.
func (j *job) restoreHole(hole *nodeRead) {
	f, size := hole.file, hole.file.getSize()
	if j.ctx.Err() != nil || !f.canUse(&f.durableErr) {
		return
	}
	var err error
	if hole.Tier == 0 {
		err = blob.VerifyHole(size, hole.Node)
	} else if j.tables.getChildren(hole.Node) == nil {
		if hole.children, err = blob.ExpandHole(size, hole.Node); err == nil {
			j.tables.putChildren(hole.Node, hole.children)
		}
	}
	if err != nil {
		f.recordError(&f.durableErr, errcode.New(errcode.Corrupt, "durable copy: %w", err))
		return
	}
	firstBlock, endBlock := hole.GetBlockRange(size)
	for blockIndex := firstBlock; blockIndex < endBlock; blockIndex++ {
		if hole.lacksBlocks(blockIndex, blockIndex+1) {
			j.deliverBlock(f, blockIndex, zeroBlock[:content.GetBlockSize(size, blockIndex)], &j.counters.DurableBytes)
		}
	}
}

// validateBlob returns an error unless the root of header, if there is one, has room for a capsule and one segment.
func validateBlob(header *pb.Blob) error {
	const minSize, maxSize = pack.CapsuleSize + blob.SegmentOverhead, pack.CapsuleSize + blob.MaxSegmentSize
	if size := header.GetRoot().GetSize(); header != nil && (size < minSize || size > maxSize) {
		return errcode.New(errcode.Corrupt, "the root of the blob has %d bytes, expected %d to %d",
			size, minSize, maxSize)
	}
	return nil
}
