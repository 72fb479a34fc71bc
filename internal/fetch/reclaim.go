package fetch

import (
	"context"
	"fmt"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// reclaimSpace removes stale partial files after fullErr has aborted the fetch. It returns whether another
// attempt may succeed, and fullErr with what it found.
func (d *directoryFetch) reclaimSpace(ctx context.Context, fullErr error) (canRetry bool, _ error) {
	reclaim := d.tree.StartReclaim(ctx)
	if reclaim == nil {
		return false, fullErr
	}
	err := d.listPages(ctx, d.timeout, &pb.ResolveFetchRequest{IncludeParentDirectories: true}, func(page *pb.FetchPage) error {
		for _, entry := range page.GetEntries() {
			reclaim.AddEntry(entry.GetPath(), entry.GetFile())
		}
		return nil
	})
	if isSuperseded(err) {
		return true, err
	} else if err != nil {
		return false, fullErr
	}
	removedCount, foreignPaths := reclaim.RemoveStalePartials()
	if removedCount > 0 {
		return true, fmt.Errorf("stale partial files (%d) were removed after: %w", removedCount, fullErr)
	} else if len(foreignPaths) > 0 {
		return false, fmt.Errorf("%w; partial files of other fetches (%d) take space, such as %q", fullErr, len(foreignPaths), slices.Min(foreignPaths))
	}
	return false, fullErr
}
