package fetch

import (
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/erasure"
)

// alignStart is predictRowStart for a blob whose pages alone locate its blocks. It returns the blocks before the first
// row boundary of runs to the queue, whose next read then ends there. Only whole rows can be read from parity.
func (r *copyRead) alignStart(reader *job, runs []blockRun) {
	first := &runs[0]
	if r.weight < minCopyBacklog || first.firstBlock == 0 || !first.file.hasPages() || first.file.isPredictable() {
		return
	}
	// The read finds these pages in the cache.
	for plan := range splitRuns(runs) {
		blocks, _ := reader.walkTables(plan)
		returned := blockRun{first.file, first.firstBlock, reader.findNextRowStart(*first, blocks)}
		if weight := returned.getTransferWeight(); weight > 0 && weight < r.weight/2 {
			r.queue.mutex.Lock()
			first.firstBlock, r.weight = returned.endBlock, r.weight-weight
			r.queue.addPending([]blockRun{returned})
			r.queue.mutex.Unlock()
		}
		return
	}
}

// findNextRowStart returns the first block of run that starts in another row than its predecessors, or the end of run.
// It returns the start of run if blocks, which ascend within a file, do not locate them.
func (j *job) findNextRowStart(run blockRun, blocks []*nodeRead) uint64 {
	firstStripeID, firstRowIndex := uint64(0), -1
	for _, block := range blocks {
		if block.file != run.file || block.Index >= run.endBlock {
			continue
		}
		address, isFound := blob.LocateSegment(run.file.entry.GetBlob().GetRanges(), block.Entry)
		geometry, err := erasure.GetStripeGeometry(j.manifests[address.StripeID])
		if !isFound || err != nil || uint64(address.Offset) >= geometry.GetPayloadSize() {
			return run.firstBlock
		}
		rowIndex := int(geometry.GetRowIndex(uint64(address.Offset)))
		if firstRowIndex < 0 {
			firstStripeID, firstRowIndex = address.StripeID, rowIndex
		} else if address.StripeID != firstStripeID || rowIndex != firstRowIndex {
			return block.Index
		}
	}
	if firstRowIndex < 0 {
		return run.firstBlock
	}
	return run.endBlock
}
