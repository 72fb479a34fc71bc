package view

import (
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/fedstore/fedstore/internal/base/cache"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// Withholding is what readers derive for the items that federation version 2 may have pinned as link targets. Such an
// item is shared only while a named link provably leads to it. The others keep their holds, and are never pruned.
type Withholding struct {
	// Paths and ChainLinks are by collection ID. ChainLinks are the links that only the chain of another needs.
	Paths, ChainLinks map[uint64]map[string]bool
	// UnknownLinks, by collection ID, have ended a chain because the index lacks their targets.
	UnknownLinks map[uint64][]*pb.FileVersion
	// ExpiryTime is set if the backfill of link targets may change the result.
	ExpiryTime time.Time
}

type withholdingKey struct {
	view sharing.View
	// projectVersion is that of the whole project, since a later addition also names the items of a tag.
	projectVersion uint64
}

// withholdingCache is empty as its zero value.
type withholdingCache struct {
	loads   singleflight.Group
	mutex   sync.RWMutex
	results *cache.Cache[withholdingKey, *Withholding]
}

// GetCachedWithholding returns nil unless the cache has a current result for the project version of resolved.
func (c *Core) GetCachedWithholding(resolved *Resolution) *Withholding {
	c.withholdings.mutex.RLock()
	defer c.withholdings.mutex.RUnlock()
	result, isCached := c.withholdings.results.Get(withholdingKey{resolved.View, resolved.Project.Version})
	if isCached && (result.ExpiryTime.IsZero() || time.Now().Before(result.ExpiryTime)) {
		return result
	}
	return nil
}

// LoadWithholding caches the result of load, which concurrent requests for the project version of resolved share.
func (c *Core) LoadWithholding(resolved *Resolution, load func() (_ *Withholding, weight int, _ error)) (*Withholding, error) {
	withholdings, key := &c.withholdings, withholdingKey{resolved.View, resolved.Project.Version}
	loaded, err, _ := withholdings.loads.Do(fmt.Sprint(key), func() (any, error) {
		result, weight, err := load()
		if err != nil {
			return nil, err
		}
		withholdings.mutex.Lock()
		defer withholdings.mutex.Unlock()
		if withholdings.results == nil {
			withholdings.results = cache.New[withholdingKey, *Withholding](maxCachedVisibilityRecordCount)
		}
		withholdings.results.SetWeighted(key, result, weight)
		return result, nil
	})
	result, _ := loaded.(*Withholding)
	return result, err
}
