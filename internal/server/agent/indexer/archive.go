package indexer

import (
	"context"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
)

// archiveCheckTimeout bounds the time for which a scan waits for a core, before it withholds its deletions.
const archiveCheckTimeout = 10 * time.Second

// NewArchiveCheck returns a function that reports whether a path has entries, all of which are archived.
func (u *Updater) NewArchiveCheck(ctx context.Context, collectionID uint64) func(path string) bool {
	return func(path string) (isArchived bool) {
		open := func(ctx context.Context) (pb.Archives_CheckArchivedPathsClient, error) {
			request := &pb.ArchivedPathsRequest{CollectionId: collectionID, Path: []byte(path)}
			return pb.NewArchivesClient(u.registry.Runtime.Core).CheckArchivedPaths(ctx, request)
		}
		err := watchdog.ReadStream(ctx, archiveCheckTimeout, open, func(progress *pb.ArchivedPathsProgress) error {
			isArchived = progress.IsArchived
			u.WorkCount.Add(1)
			return nil
		})
		return isArchived && err == nil
	}
}
