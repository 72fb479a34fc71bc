package reconcile

import (
	"context"
	"sync/atomic"

	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/fragment"
)

// preservedFiles counts the files that no manifest references, and that the store must keep.
type preservedFiles struct{ fileCount, sizeBytes atomic.Uint64 }

// countPreservedFiles follows the correction of entry. After a failure, the last pass's count stands.
func (r *reconciliation) countPreservedFiles(ctx context.Context, entry *fragment.InventoryEntry) {
	if !entry.HasUnreferencedFiles() || !r.corrector.Adoption.HasRestore.Load() {
		return
	}
	view, err := r.views.GetView(ctx, entry.StripeID, 0)
	if err == nil {
		_, err = disk.AbandonIfHung(ctx, r.disks, func(context.Context) (any, error) {
			for _, path := range entry.ClassifyFiles(r.disks, view).PreservedPaths {
				r.preserved.fileCount.Add(1)
				if info, err := r.disks.Files.Stat(path); err == nil {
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

// GetPreservedFiles returns the counts of the last pass that counted every file.
func (r *Reconciler) GetPreservedFiles() (fileCount, sizeBytes uint64) {
	if preserved := r.lastPreserved.Load(); preserved != nil {
		return preserved.fileCount.Load(), preserved.sizeBytes.Load()
	}
	return 0, 0
}
