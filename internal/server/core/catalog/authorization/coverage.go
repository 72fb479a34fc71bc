package authorization

import (
	"bytes"
	"errors"
	"sync"

	"github.com/fedstore/fedstore/internal/base/cache"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// maxCachedCoverageCount bounds the cache, at about 12 MiB.
const maxCachedCoverageCount = 1 << 16

// coverageKey names two immutable sets: the items of one version of a project, and the records of a
// committed stripe. No ID is ever reused.
type coverageKey struct {
	view     sharing.View
	stripeID uint64
}

// coverageCache memoizes whether a project pins every record of a stripe. It holds nothing about users or
// grants, and any change of a project's items changes the key. Its zero value is an empty cache.
type coverageCache struct {
	mutex   sync.RWMutex
	results *cache.Cache[coverageKey, bool]
}

// getCoverage returns the result for key, and calls scan if it is unknown. It never stores a failure.
func (c *coverageCache) getCoverage(key coverageKey, scan func() (bool, error)) (bool, error) {
	c.mutex.RLock()
	isCovered, isCached := c.results.Get(key)
	c.mutex.RUnlock()
	if isCached {
		return isCovered, nil
	}
	isCovered, err := scan()
	if err != nil {
		return false, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.results == nil {
		c.results = cache.New[coverageKey, bool](maxCachedCoverageCount)
	}
	c.results.Set(key, isCovered)
	return isCovered, nil
}

// scanCoverage reports whether items pins every record of a stripe, including the abandoned and the dead
// ones. A record of format 2 counts as its creator, under the path from which that was read. It closes items, because a cursor reports a read error only then.
func scanCoverage(manifests kv.Reader, stripeID uint64, items hashCursor) (isCovered bool, _ error) {
	err := stripestate.ScanPackItems(manifests, stripeID, func(record *pb.PackItem) error {
		hash, err := items.FindHash(record.File.Path)
		if isCovered = hash != nil && bytes.Equal(hash, record.File.Hash); err == nil && !isCovered {
			return kv.ErrStopScan
		}
		return err
	})
	return isCovered, errors.Join(err, items.Close())
}
