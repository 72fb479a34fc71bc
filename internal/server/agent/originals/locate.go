package originals

import (
	"context"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

// hashIndexPauseFactor keeps the indexing of a collection that changes all the time to a 20th of the time.
const hashIndexPauseFactor = 19

// hashIndexer shares and paces the calls of IndexHashes.
type hashIndexer struct {
	calls singleflight.Group
	// nextTimes has, by collection ID, the time.Time before which the index is used as it is.
	nextTimes sync.Map
}

// locateOriginal returns file under a path at which the last scan found its hash. If there is none, it returns
// a path that may have a later version with some of its blocks: its own, or the only one with the same name.
func (o *Service) locateOriginal(ctx context.Context, file *pb.FileVersion) *pb.FileVersion {
	hash := statcache.NewRecord(file).Hash
	current := o.findRecord(file)
	if current != nil && current.Hash == hash {
		return file
	}
	o.indexHashes(ctx, file.CollectionId)
	database, err := o.cache.Acquire()
	if err != nil {
		return file
	}
	defer database.Release()
	cache := database.GetCollection(file.CollectionId)
	path, _ := cache.FindPathByHash(hash)
	if path == "" && current == nil {
		path, _ = cache.FindPathByName(string(file.Path))
	}
	if path == "" {
		return file
	}
	located := proto.CloneOf(file)
	located.Path = []byte(path)
	if record := o.findRecord(located); record != nil {
		located.Type = record.Type // a link's blob also serves a file that contains the link's target
	}
	return located
}

// indexHashes outlives ctx, so that a later repair finds the index of a huge collection.
func (o *Service) indexHashes(ctx context.Context, collectionID uint64) {
	hashes := &o.hashIndexer
	if next, isSet := hashes.nextTimes.Load(collectionID); isSet && time.Now().Before(next.(time.Time)) {
		return
	}
	done := hashes.calls.DoChan(strconv.FormatUint(collectionID, 10), func() (any, error) {
		database, err := o.cache.Acquire()
		if err != nil {
			return nil, err
		}
		defer database.Release()
		start := time.Now()
		err = database.GetCollection(collectionID).IndexHashes(o.Registry.Lifetime)
		hashes.nextTimes.Store(collectionID, time.Now().Add(hashIndexPauseFactor*time.Since(start)))
		return nil, err
	})
	select {
	case <-done:
	case <-ctx.Done():
	}
}
