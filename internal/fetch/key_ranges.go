package fetch

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/fedstore/fedstore/internal/base/cache"
	"github.com/fedstore/fedstore/internal/base/once"
	"github.com/fedstore/fedstore/internal/fetch/stripereader"
	"github.com/fedstore/fedstore/internal/format/keytable"
	"github.com/fedstore/fedstore/internal/network/keyclient"
)

const (
	// maxCachedKeyTableCount tables take up to 16 MiB.
	maxCachedKeyTableCount = 2 * maxConcurrentStripeCount
	// A task reads a table for at least one of every maxEntriesPerRecord entries, which are then 4 KB per record.
	maxEntriesPerRecord = 64
	// minRangeRecordCount records take as long to unwrap as the two round trips that a table costs.
	minRangeRecordCount = 32
)

// keyTableCache holds the key tables of one transfer, whose jobs often share a stripe. They are ciphertext.
type keyTableCache struct {
	mutex  sync.Mutex
	tables *cache.Cache[uint64, func() []*keytable.Section]
}

// getSections calls read unless another task has done so. It does not keep a failure, for which read returns nil.
func (c *keyTableCache) getSections(stripeID uint64, read func() []*keytable.Section) []*keytable.Section {
	c.mutex.Lock()
	if c.tables == nil {
		c.tables = cache.New[uint64, func() []*keytable.Section](maxCachedKeyTableCount)
	}
	getSections, isCached := c.tables.Get(stripeID)
	if !isCached {
		getSections = once.NewValue(read)
		c.tables.Set(stripeID, getSections)
	}
	c.mutex.Unlock()
	sections := getSections()
	if sections == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.tables.Delete(stripeID)
	}
	return sections
}

// readKeyTable returns nil after an error.
func (t *stripeTask) readKeyTable() []*keytable.Section {
	request := t.newStripeRequest(t.query.GetName(), t.records[0].file.entry.GetFile(), t.stripe)
	var entryCounts []int
	offset := keytable.GetOffset(t.stripe)
	for remaining := int(t.stripe.KeyTableEntryCount); remaining > 0; remaining -= keytable.SectionSpan {
		entryCount := min(remaining, keytable.SectionSpan)
		section := stripereader.Range{Offset: offset, Size: keytable.GetSize(entryCount)}
		request.Ranges, entryCounts, offset = append(request.Ranges, section), append(entryCounts, entryCount), offset+uint64(section.Size)
	}
	sections := make([]*keytable.Section, len(entryCounts))
	request.ReportProgress, request.BypassesWindow = t.progress.ReportProgress, true
	request.Visit = func(batch *stripereader.Batch) error {
		for _, i := range batch.Indexes {
			sections[i] = keytable.ParseSection(t.stripeID, entryCounts[i], bytes.Clone(batch.GetData(i)))
		}
		return nil
	}
	if t.stripes.Read(t.ctx, request) != nil || slices.Contains(sections, nil) {
		return nil
	}
	return sections
}

// unwrapRangeKeys sets the keys of the records of t that fill a node of the stripe's key table. It reports no error:
// each record that it leaves has its own capsule, and that request tells why it fails.
func (t *stripeTask) unwrapRangeKeys() {
	entryCount := int(t.stripe.GetKeyTableEntryCount())
	if entryCount == 0 || len(t.records) < max(minRangeRecordCount, entryCount/maxEntriesPerRecord) {
		return
	}
	recordsByOffset := make(map[uint32][]*record, len(t.records))
	for _, next := range t.records {
		offset := uint32(next.extent.GetOffset())
		recordsByOffset[offset] = append(recordsByOffset[offset], next)
	}
	var nodes []keytable.Node
	for _, section := range t.keyTables.getSections(t.stripeID, t.readKeyTable) {
		nodes = append(nodes, section.SelectNodes(func(offset uint32) bool { return recordsByOffset[offset] != nil })...)
	}
	capsules := make([]keyclient.RangeCapsule, len(nodes))
	for i, node := range nodes {
		capsules[i] = keyclient.RangeCapsule{Range: node.GetRange(), Capsule: node.GetCapsule()}
	}
	ctx, cancel := context.WithTimeout(t.ctx, keyRequestTimeout)
	defer cancel()
	results, _ := t.federation.GetRangeKeys(ctx, t.getSeedEpoch(), t.query.GetName(), capsules)
	for i, result := range results {
		if result.Err != nil {
			continue
		}
		entries, _ := nodes[i].Open(result.Key)
		for j := range entries {
			for _, opened := range recordsByOffset[entries[j].Offset] {
				opened.key.Store(&entries[j].Key)
			}
		}
	}
}
