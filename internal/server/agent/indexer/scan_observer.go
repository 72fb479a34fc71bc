package indexer

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

// ScanObserver is called before each scan that updates the index of collection, or detects its changes. observeChanges is then called
// concurrently with what differs from the cache, and endScan once the scan has ended. completedTargets is nil if it has failed.
type ScanObserver func(
	ctx context.Context, collection *pb.Collection,
) (observeChanges func([]statcache.Change), endScan func(completedTargets map[string]scan.Scope))

func ignoreScan(context.Context, *pb.Collection) (func([]statcache.Change), func(map[string]scan.Scope)) {
	return func([]statcache.Change) {}, func(map[string]scan.Scope) {}
}
