package protect

import (
	"context"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/format/pack"
)

const (
	// maxSeedBatchDelay is a small part of the time that a prepared task waits in its store's queue.
	maxSeedBatchDelay = 1500 * time.Millisecond
	// seedLifetime covers all of that time.
	seedLifetime = 30 * time.Second
)

// seedScope is what the stripes of one call to the key holders have in common.
type seedScope struct {
	collectionName string
	keyID          uint64
}

// unwrappedSeeds omits the stripes that the key holders refused.
type unwrappedSeeds struct {
	publicKey []byte
	seeds     map[uint64]pack.Seed
}

// seedCache unwraps pack seeds in batches, and keeps them in memory for seedLifetime. A call to the
// key holders costs about 10 KB between sites and seven linearizable reads, whatever its number of
// stripes. So a batch waits while it is smaller than the number of unused seeds, which keep the link busy.
type seedCache struct {
	unwrapSeeds func(ctx context.Context, scope seedScope, stripeIDs []uint64) (unwrappedSeeds, error)

	mutex         sync.Mutex
	batchByStripe map[uint64]*seedBatch
	// unusedStripes are in a started batch, and have not been passed to getSeeds.
	unusedStripes map[uint64]bool
	// nextBatches has the batch of each scope that has not started.
	nextBatches map[seedScope]*seedBatch
}

type seedBatch struct {
	stripeIDs []uint64
	createdAt time.Time
	// done is closed once result or err is set.
	done   chan struct{}
	result unwrappedSeeds
	err    error
}

func newSeedCache(unwrapSeeds func(context.Context, seedScope, []uint64) (unwrappedSeeds, error)) *seedCache {
	return &seedCache{unwrapSeeds: unwrapSeeds, batchByStripe: map[uint64]*seedBatch{},
		unusedStripes: map[uint64]bool{}, nextBatches: map[seedScope]*seedBatch{}}
}

// requestSeeds returns the batch that unwraps, or has unwrapped, the seed of each of stripeIDs.
func (c *seedCache) requestSeeds(scope seedScope, stripeIDs ...uint64) (batches []*seedBatch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, stripeID := range stripeIDs {
		if c.batchByStripe[stripeID] == nil {
			batch := c.getNextBatch(scope)
			batch.stripeIDs, c.batchByStripe[stripeID] = append(batch.stripeIDs, stripeID), batch
		}
		batches = append(batches, c.batchByStripe[stripeID])
	}
	c.startDueBatches()
	return batches
}

// getSeeds returns a result that covers stripeID, for immediate use.
func (c *seedCache) getSeeds(ctx context.Context, scope seedScope, stripeID uint64) (unwrappedSeeds, error) {
	defer func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.unusedStripes, stripeID)
		c.startDueBatches()
	}()
	return c.requestSeeds(scope, stripeID)[0].waitForSeeds(ctx)
}

// getNextBatch requires c.mutex.
func (c *seedCache) getNextBatch(scope seedScope) *seedBatch {
	if c.nextBatches[scope] == nil {
		c.nextBatches[scope] = &seedBatch{createdAt: time.Now(), done: make(chan struct{})}
		time.AfterFunc(maxSeedBatchDelay, func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.startDueBatches()
		})
	}
	return c.nextBatches[scope]
}

// startDueBatches requires c.mutex.
func (c *seedCache) startDueBatches() {
	for scope, batch := range c.nextBatches {
		if len(batch.stripeIDs) < len(c.unusedStripes) && time.Since(batch.createdAt) < maxSeedBatchDelay {
			continue
		}
		delete(c.nextBatches, scope)
		for _, stripeID := range batch.stripeIDs {
			c.unusedStripes[stripeID] = true
		}
		go c.runBatch(scope, batch)
	}
}

func (c *seedCache) runBatch(scope seedScope, batch *seedBatch) {
	defer close(batch.done)
	// The call belongs to no single request, so none may cancel it.
	ctx, cancel := context.WithTimeout(context.Background(), coreTimeout)
	defer cancel()
	batch.result, batch.err = c.unwrapSeeds(ctx, scope, batch.stripeIDs)
	evictBatch := func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for _, stripeID := range batch.stripeIDs {
			delete(c.batchByStripe, stripeID)
			delete(c.unusedStripes, stripeID)
		}
	}
	if len(batch.result.seeds) < len(batch.stripeIDs) {
		evictBatch() // a failure or a refusal is not cached
	} else {
		time.AfterFunc(seedLifetime, evictBatch)
	}
}

func (b *seedBatch) waitForSeeds(ctx context.Context) (unwrappedSeeds, error) {
	select {
	case <-b.done:
		return b.result, b.err
	case <-ctx.Done():
		return unwrappedSeeds{}, context.Cause(ctx)
	}
}
