package fetch

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/fedstore/fedstore/internal/base/cache"
	"github.com/fedstore/fedstore/internal/base/once"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/pack"
)

// maxCachedSeedCount bounds the seeds that a transfer keeps.
const maxCachedSeedCount = 1024

// seedCache holds the pack seeds of one transfer, whose jobs often share a stripe. It bypasses no
// revocation, because each read of ciphertext is authorized by its store.
type seedCache struct {
	mutex sync.Mutex
	seeds *cache.Cache[uint64, *pack.Seed]
}

func (c *seedCache) getSeed(stripeID uint64) *pack.Seed {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	seed, _ := c.seeds.Get(stripeID)
	return seed
}

func (c *seedCache) putSeed(stripeID uint64, seed *pack.Seed) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.seeds == nil {
		c.seeds = cache.New[uint64, *pack.Seed](maxCachedSeedCount)
	}
	c.seeds.Set(stripeID, seed)
}

// planSeedRequests sets getSeed of each task. Tasks of one key share a request up to the number of
// records in one full stripe, since a holder checks the entitlement to each record.
func (j *job) planSeedRequests(tasks []*stripeTask) {
	var unknown []*stripeTask
	for _, task := range tasks {
		if seed := j.seeds.getSeed(task.stripeID); seed != nil || len(task.records) == 0 || task.loadFileKey() {
			task.getSeed = func() (*pack.Seed, error) { return seed, nil }
		} else {
			unknown = append(unknown, task)
		}
	}
	slices.SortStableFunc(unknown, func(a, b *stripeTask) int {
		return cmp.Compare(a.getSeedEpoch().GetKeyId(), b.getSeedEpoch().GetKeyId())
	})
	for len(unknown) > 0 {
		epoch := unknown[0].getSeedEpoch()
		var stripeIDs []uint64
		getSeeds := once.NewValues(func() (map[uint64]pack.Seed, error) {
			ctx, cancel := context.WithTimeout(j.ctx, keyRequestTimeout)
			defer cancel()
			return j.requestSeeds(ctx, epoch, j.query.GetName(), stripeIDs)
		})
		for recordCount := 0; len(unknown) > 0 && len(stripeIDs) < maxConcurrentStripeCount && recordCount < pack.MaxItemCount/2; unknown = unknown[1:] {
			task := unknown[0]
			if task.getSeedEpoch() != epoch {
				break
			}
			stripeIDs, recordCount = append(stripeIDs, task.stripeID), recordCount+len(task.records)
			task.getSeed = func() (*pack.Seed, error) {
				seeds, err := getSeeds()
				if seed, ok := seeds[task.stripeID]; ok {
					j.seeds.putSeed(task.stripeID, &seed)
					j.seedGrantedName.Store(new(j.query.GetName()))
					return &seed, nil
				}
				j.seedGrantedName.Store(nil)
				return nil, err
			}
		}
	}
}

// requestSeeds asks the key holders, or waits for an equal request of another transfer that is in progress.
// Nothing is kept after the reply. A failure of the other request does not count, because it may have been
// canceled, or have begun before a grant. The result must not be modified.
func (e *Engine) requestSeeds(ctx context.Context, epoch *pb.KeyEpoch, name string, stripeIDs []uint64) (map[uint64]pack.Seed, error) {
	isOwnRequest := false
	replies := e.seedRequests.DoChan(fmt.Sprint(stripeIDs, name), func() (any, error) {
		isOwnRequest = true
		return e.federation.GetPackSeeds(ctx, epoch, name, stripeIDs)
	})
	select {
	case <-ctx.Done():
		return nil, fmt.Errorf("wait for key holders: %w", ctx.Err())
	case reply := <-replies:
		if reply.Err != nil && !isOwnRequest {
			return e.federation.GetPackSeeds(ctx, epoch, name, stripeIDs)
		}
		return reply.Val.(map[uint64]pack.Seed), reply.Err
	}
}
