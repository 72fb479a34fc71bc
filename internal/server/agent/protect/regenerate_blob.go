package protect

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch/stripereader"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/keytable"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/format/threshold"
)

const (
	// Pages are read from the stripe if that costs less than a 32nd of a group. Otherwise they are rebuilt, which
	// reads and compresses the originals of all data groups.
	pageTrafficDivisor = 32
	// readOverheadBytes is about the traffic of the requests and authorizations for one read.
	readOverheadBytes = 16 << 10
	// treeTimeout bounds the wait for the block tree of an original that has grown, which is hashed again.
	treeTimeout = 10 * time.Second
)

// storedRecord is a record of format 2 in a committed stripe.
type storedRecord struct {
	item *pb.PackItem
	id   blob.Address
	key  blob.RecordKey
	// runs has the bytes that the stripe holds, by origin address.
	runs []*pb.BlobRange
	// described is the result of ListDescribedNodes.
	described []blob.Node
	// pages has those of tier 1.
	pages []*storedPage
	// successorBlocks may locate blocks whose page a compaction has removed.
	successorBlocks []blob.Node
}

type storedPage struct {
	blob.Node
	// children is nil until the page has been rebuilt or read.
	children []blob.Node
}

func newStoredRecord(item *pb.PackItem, stripeID uint64, seed pack.Seed) (_ *storedRecord, err error) {
	offset := uint32(item.GetExtent().GetOffset())
	r := &storedRecord{item: item, id: blob.Address{StripeID: stripeID, Offset: offset}}
	r.key = blob.DeriveRecordKey(seed, r.id)
	runs := []*pb.ByteRange{{Length: uint64(item.GetRecord().GetSize())}}
	if moved := item.GetRecord().GetMoved(); moved != nil {
		r.id, runs = blob.Address{StripeID: moved.GetOriginStripeId(), Offset: moved.GetOriginOffset()}, moved.GetRuns()
		copy(r.key[:], moved.GetMaskedKey())
		r.key = r.key.ApplyMask(seed, r.id)
	}
	for _, run := range runs {
		r.runs = append(r.runs, &pb.BlobRange{
			OriginStripeId: r.id.StripeID, OriginOffset: r.id.Offset + uint32(run.GetOffset()), Size: uint32(run.GetLength()),
			StripeId: stripeID, Offset: offset,
		})
		offset += uint32(run.GetLength())
	}
	r.described, err = r.key.ListDescribedNodes(item, r.id)
	for _, node := range r.described {
		if node.Tier == 1 {
			r.pages = append(r.pages, &storedPage{Node: node})
		}
	}
	return r, err
}

// locateSegment returns where the stripe has the segment of node, if it has it within this record.
func (r *storedRecord) locateSegment(node blob.Node) (_ stripereader.Range, isFound bool) {
	location, isFound := blob.LocateSegment(r.runs, node.Entry)
	return stripereader.Range{Offset: uint64(location.Offset), Size: int(node.Size)}, isFound && !node.IsHole()
}

// getPageBytes returns about the total size of the pages of tier 1 that items have.
func getPageBytes(items []*pb.PackItem) (totalBytes uint64) {
	for _, item := range items {
		if item.GetRecord() != nil && item.GetFile().GetSize() > content.BlockSize {
			totalBytes += item.GetExtent().GetBlockCount()*uint64(blob.EntrySize) + blob.SegmentOverhead
		}
	}
	return totalBytes
}

// addBlobRecords first obtains the pages of tier 1, since they locate the blocks and identify their content.
func (g *groupRegeneration) addBlobRecords(ctx context.Context, items []*pb.PackItem, rebuildsPages bool) error {
	publicKey, err := threshold.ParsePublicKey(g.publicKey)
	if err != nil {
		return err
	}
	records := make([]*storedRecord, len(items))
	for i, item := range items {
		if records[i], err = newStoredRecord(item, g.stripe.GetId(), g.seed); err != nil {
			return err
		}
	}
	var tasks sync.WaitGroup
	for _, record := range records {
		if len(record.pages) > 0 && g.workers.Acquire(ctx, 1) == nil {
			tasks.Go(func() {
				defer g.workers.Release(1)
				// Only a record without a base is a function of its original.
				if rebuildsPages && len(record.item.GetRecord().GetBaseHash()) == 0 {
					g.rebuildPages(ctx, record)
				}
				g.findSuccessorBlocks(ctx, record)
			})
		}
	}
	tasks.Wait()
	if err := g.readPages(ctx, records); err != nil {
		return fmt.Errorf("read pages: %w", err)
	}
	for _, record := range records {
		record.addUnits(g.payload, publicKey)
	}
	if g.stripe.GetKeyTableEntryCount() > 0 {
		for _, section := range newKeyTable(publicKey, g.stripe.GetId(), g.seed, g.items, keytable.GetOffset(g.stripe)) {
			g.payload.addUnit(section.offset, section.getSize(), nil, section.writeSection)
		}
	}
	return nil
}

// rebuildPages sets the children of all pages of r, or of none if the original no longer yields its size.
func (g *groupRegeneration) rebuildPages(ctx context.Context, r *storedRecord) {
	file := r.item.GetFile()
	openContext, cancel := context.WithTimeout(ctx, treeTimeout)
	defer cancel()
	reader, err := g.source.OpenFile(openContext, file)
	if err != nil {
		return
	}
	defer reader.Close()
	rebuilt, next := make([][]blob.Node, len(r.pages)), r.id
	for i, page := range r.pages {
		if rebuilt[i], err = examinePage(ctx, reader, file, page.Position); err != nil {
			return
		}
		for j := range rebuilt[i] {
			if block := &rebuilt[i][j]; !block.IsHole() {
				block.Key, block.Address = r.key.DeriveKey(block.Position), next
				next.Offset += block.Size
			}
		}
	}
	if r.described[0].Position == blob.GetRoot(file.GetSize()) {
		next.Offset += pack.CapsuleSize
	}
	if next == r.described[0].Address {
		for i, page := range r.pages {
			page.children = rebuilt[i]
		}
	}
}

// examinePage returns the children of a page of tier 1 as a writer would plan them, without keys and addresses.
func examinePage(
	ctx context.Context, reader content.BlockReader, file *pb.FileVersion, page blob.Position,
) ([]blob.Node, error) {
	values, err := reader.ReadChainingValues(content.PageID{Index: page.Index})
	if err != nil {
		return nil, err
	}
	blocks, children := make([]*segment, len(values)), make([]blob.Node, len(values))
	for i, value := range values {
		blocks[i] = &segment{Node: blob.Node{Position: page.GetChild(i), Entry: blob.Entry{ChainingValue: value}}}
	}
	err = examineBlocks(ctx, reader, file, blocks, func(int) bool { return false })
	for i, block := range blocks {
		children[i] = block.Node
	}
	return children, err
}

// readPages sets the children of the other pages that the stripe has.
func (g *groupRegeneration) readPages(ctx context.Context, records []*storedRecord) error {
	var ranges []stripereader.Range
	var pages []*storedPage
	var fileSizes []uint64
	for _, record := range records {
		for _, page := range record.pages {
			if located, isFound := record.locateSegment(page.Node); isFound && page.children == nil {
				ranges, pages = append(ranges, located), append(pages, page)
				fileSizes = append(fileSizes, record.item.GetFile().GetSize())
			}
		}
	}
	return g.stored.readCiphertext(ctx, ranges, func(i int, segment []byte) bool {
		var err error
		pages[i].children, err = blob.OpenUnverifiedPage(fileSizes[i], pages[i].Node, segment)
		return err == nil
	})
}

// findSuccessorBlocks asks a later version for the blocks that it has kept alive without their page. After a
// failure they are in the remainder.
func (g *groupRegeneration) findSuccessorBlocks(ctx context.Context, r *storedRecord) {
	var liveBytes uint64
	for _, run := range r.runs {
		liveBytes += uint64(run.GetSize())
	}
	var first, end uint64
	for _, page := range r.pages {
		if _, isFound := r.locateSegment(page.Node); !isFound && page.children == nil {
			pageFirst, pageEnd := page.GetBlockRange(r.item.GetFile().GetSize())
			if end == 0 {
				first = pageFirst
			}
			end = pageEnd
		}
	}
	// Opening a table costs about as much as four reads.
	if end > 0 && liveBytes > 4*readOverheadBytes {
		r.successorBlocks, _ = g.stored.listSuccessorBlocks(ctx, r.item.GetFile(), first, end)
	}
}

// addUnits adds what the stripe has of the record, except for its pages above tier 1.
func (r *storedRecord) addUnits(payload *regeneratedPayload, publicKey *threshold.PublicKey) {
	file := r.item.GetFile()
	addUnit := func(node blob.Node, source *original, build func(content.BlockReader, []byte) error) {
		if located, isFound := r.locateSegment(node); isFound {
			payload.addUnit(located.Offset, located.Size, source, build)
		}
	}
	blocks := r.successorBlocks
	for _, page := range r.pages {
		if page.children == nil {
			continue
		}
		blocks = append(blocks, page.children...)
		addUnit(page.Node, nil, func(_ content.BlockReader, target []byte) error {
			entries := make([]blob.Entry, len(page.children))
			for i, child := range page.children {
				entries[i] = child.Entry
			}
			r.key.AppendPage(target[:0], page.Position, entries)
			return nil
		})
	}
	if r.item.GetRecord().GetRootSize() > 0 {
		root := r.described[len(r.described)-1]
		if root.Tier == 0 {
			blocks = append(blocks, root)
		}
		capsule := root
		capsule.Offset, capsule.Size = root.Offset-pack.CapsuleSize, pack.CapsuleSize
		addUnit(capsule, nil, func(_ content.BlockReader, target []byte) error {
			r.key.AppendCapsule(target[:0], publicKey, file, r.id)
			return nil
		})
	}
	// A successor repeats the blocks of the pages that are still there.
	slices.SortStableFunc(blocks, func(a, b blob.Node) int {
		return cmp.Or(cmp.Compare(a.StripeID, b.StripeID), cmp.Compare(a.Offset, b.Offset))
	})
	source := &original{file: file}
	for _, block := range slices.CompactFunc(blocks, func(a, b blob.Node) bool { return a.Address == b.Address }) {
		addUnit(block, source, func(reader content.BlockReader, target []byte) error {
			return resealBlock(reader, file, r.key, block, target)
		})
	}
}

// resealBlock verifies the block by its own chaining value, so the rest of the file may have changed.
func resealBlock(
	reader content.BlockReader, file *pb.FileVersion, key blob.RecordKey, block blob.Node, target []byte,
) error {
	data := bufferpool.Get(block.GetPlainSize(file.GetSize()))
	defer bufferpool.Put(data)
	if err := reader.ReadSample(block.Index*content.BlockSize, data); err != nil {
		return err
	}
	if err := blob.VerifyBlock(file.GetSize(), block, data); err != nil {
		return fmt.Errorf("content changed: %q: %w", file.GetPath(), err)
	}
	return sealVerifiedBlock(file, key, block, data, target)
}
