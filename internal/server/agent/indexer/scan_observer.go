package indexer

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

// ScanObserver is called before each scan that updates the index of collection. observeChanges is then called concurrently
// with what goes to the index, and endScan once the scan has ended, also if it has failed.
type ScanObserver func(ctx context.Context, collection *pb.Collection) (observeChanges func([]statcache.Change), endScan func())

func ignoreScan(context.Context, *pb.Collection) (observeChanges func([]statcache.Change), endScan func()) {
	return func([]statcache.Change) {}, func() {}
}
