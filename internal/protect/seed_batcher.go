package protect

import (
	"context"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/pack"
)

// seedBatchInterval separates the calls to the key holders for one collection. A call costs about
// 10 KB between sites, whatever its number of stripes, which is 8% of a group of 128 KiB.
const seedBatchInterval = 400 * time.Millisecond

// unwrappedSeeds omits the stripes that the key holders refused.
type unwrappedSeeds struct {
	publicKey []byte
	seeds     map[uint64]pack.Seed
}

// seedBatcher combines the requests that follow a call within interval. Others do not wait.
type seedBatcher struct {
	interval    time.Duration
	unwrapSeeds func(ctx context.Context, collectionName string, stripeIDs []uint64) (unwrappedSeeds, error)

	mutex sync.Mutex
	// nextBatches has a key for each collection with a recent call. Its batch is nil until a request arrives.
	nextBatches map[string]*seedBatch
}

type seedBatch struct {
	stripeIDs []uint64
	// done is closed once result or err is set.
	done   chan struct{}
	result unwrappedSeeds
	err    error
}

func (b *seedBatcher) getSeeds(ctx context.Context, collectionName string, stripeID uint64) (unwrappedSeeds, error) {
	b.mutex.Lock()
	batch, hasRecentCall := b.nextBatches[collectionName]
	if batch == nil {
		batch = &seedBatch{done: make(chan struct{})}
		b.nextBatches[collectionName] = batch
	}
	batch.stripeIDs = append(batch.stripeIDs, stripeID)
	b.mutex.Unlock()
	if !hasRecentCall {
		b.startNextBatch(collectionName)
	}
	select {
	case <-batch.done:
		return batch.result, batch.err
	case <-ctx.Done():
		return unwrappedSeeds{}, context.Cause(ctx)
	}
}

func (b *seedBatcher) startNextBatch(collectionName string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	batch := b.nextBatches[collectionName]
	if batch == nil {
		delete(b.nextBatches, collectionName)
		return
	}
	b.nextBatches[collectionName] = nil
	time.AfterFunc(b.interval, func() { b.startNextBatch(collectionName) })
	go func() {
		defer close(batch.done)
		// The call belongs to no single request, so none may cancel it.
		ctx, cancel := context.WithTimeout(context.Background(), coreTimeout)
		defer cancel()
		batch.result, batch.err = b.unwrapSeeds(ctx, collectionName, batch.stripeIDs)
	}()
}
