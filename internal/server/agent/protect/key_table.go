package protect

import (
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/format/keytable"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/format/threshold"
	"github.com/fedstore/fedstore/internal/server/node"
)

// getKeyTableSize returns the size of the table that follows recordBytes of records, or 0 if they get none.
func getKeyTableSize(runtime *node.Runtime, entryCount int, recordBytes uint64) uint64 {
	size := uint64(keytable.GetSize(entryCount))
	if entryCount < keytable.MinEntryCount || recordBytes+size > erasure.MaxPayloadSize || !hasVersion4(runtime) {
		return 0
	}
	return size
}

func (p *stripePlan) countKeyTableEntries() (count int) {
	for _, run := range p.runs {
		if run.record != nil && keytable.HasEntry(run.record.description, run.file.version.GetSize()) {
			count++
		}
	}
	return count
}

func countKeyTableEntries(target *pb.CompactionTarget) (count int) {
	for _, record := range target.Records {
		if keytable.HasEntry(record.Item.Record, record.Item.File.Size) {
			count++
		}
	}
	return count
}

// keyTable produces the key table of a stripe, which has no sections if the stripe has none. It is safe for concurrent use.
type keyTable []keySection

// keySection is one section at its position in a payload.
type keySection struct {
	publicKey *threshold.PublicKey
	stripeID  uint64
	seed      pack.Seed
	offset    uint64
	items     []*pb.PackItem
}

// newKeyTable takes all items of a stripe whose table starts at offset.
func newKeyTable(publicKey *threshold.PublicKey, stripeID uint64, seed pack.Seed, items []*pb.PackItem, offset uint64) (table keyTable) {
	items = slices.DeleteFunc(slices.Clone(items), func(item *pb.PackItem) bool {
		return !keytable.HasEntry(item.GetRecord(), item.GetFile().GetSize())
	})
	for sectionItems := range slices.Chunk(items, keytable.SectionSpan) {
		table = append(table, keySection{publicKey, stripeID, seed, offset, sectionItems})
		offset += uint64(keytable.GetSize(len(sectionItems)))
	}
	return table
}

func (s keySection) getSize() int { return keytable.GetSize(len(s.items)) }

func (s keySection) deriveEntries() ([]keytable.Entry, error) {
	entries := make([]keytable.Entry, len(s.items))
	for i, item := range s.items {
		offset, moved := uint32(item.Extent.Offset), item.Record.GetMoved()
		id := blob.Address{StripeID: s.stripeID, Offset: offset}
		if moved != nil {
			id = blob.Address{StripeID: moved.OriginStripeId, Offset: moved.OriginOffset}
		}
		key, err := getRecordKey(s.seed, id, moved.GetMaskedKey())
		if err != nil {
			return nil, err
		}
		entries[i] = keytable.Entry{Offset: offset, Key: key.DeriveKey(blob.GetRoot(item.File.Size))}
	}
	return entries, nil
}

// writeSection has the signature of payloadUnit.build.
func (s keySection) writeSection(_ content.BlockReader, target []byte) error {
	entries, err := s.deriveEntries()
	if err != nil {
		return err
	}
	return keytable.WriteSection(target, s.publicKey, s.stripeID, s.seed, entries)
}

// fillRange writes the part of s that lies within checked, and opens it with keys that it derives again.
func (s keySection) fillRange(checked *checkedRange) error {
	data := bufferpool.Get(s.getSize())
	defer bufferpool.Put(data)
	if err := s.writeSection(nil, data); err != nil {
		return newWriterFault("stripe %d: %v", s.stripeID, err)
	}
	checked.addSpan(checked.sumSegment(data, s.offset))
	expected, _ := s.deriveEntries()
	if actual, err := keytable.ParseSection(s.stripeID, len(s.items), data).OpenWithSeed(s.seed); err != nil || !slices.Equal(actual, expected) {
		return newWriterFault("the key table at offset %d of stripe %d has other keys than its records", s.offset, s.stripeID)
	}
	copyOverlap(checked.data, checked.offset, data, s.offset)
	return nil
}

// fillRange writes the part of t that lies within checked.
func (t keyTable) fillRange(checked *checkedRange) error {
	var tasks errgroup.Group
	for _, section := range t {
		if section.offset < checked.offset+uint64(len(checked.data)) && checked.offset < section.offset+uint64(section.getSize()) {
			tasks.Go(func() error { return section.fillRange(checked) })
		}
	}
	return tasks.Wait()
}
