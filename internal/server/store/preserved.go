package store

import (
	"context"
	"sync/atomic"
)

// preservedFiles counts the files that no manifest references, and that the store must keep.
type preservedFiles struct{ fileCount, sizeBytes atomic.Uint64 }

// countPreservedFiles follows the correction of entry. After a failure, the last pass's count stands.
func (r *reconciliation) countPreservedFiles(ctx context.Context, entry *inventoryEntry) {
	if !entry.hasUnreferencedFiles() || !r.adoption.hasRestore.Load() {
		return
	}
	view, err := r.getView(ctx, entry.stripeID, 0)
	if err == nil {
		_, err = abandonIfHung(ctx, r.disks, func(context.Context) (any, error) {
			result := &stripeCheck{}
			r.checkFileNames(entry, view, result)
			for _, path := range result.preservedPaths {
				r.preserved.fileCount.Add(1)
				if info, err := r.disks.files.Stat(path); err == nil {
					r.preserved.sizeBytes.Add(uint64(info.Size()))
				}
			}
			return nil, nil
		})
	}
	if err != nil {
		r.isCountIncomplete.Store(true)
	}
}
