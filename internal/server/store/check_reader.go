package store

import (
	"context"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/fragment"
)

// checkReader reads fragments for one call of CheckStore or CheckStripes, as its options say.
type checkReader struct {
	disks   *disk.Set
	views   *fragment.ViewSource
	options *pb.CheckOptions
	mutex   sync.Mutex
	// nextReads has, by disk ID, the time at which the rate allows another fragment.
	nextReads map[uint64]time.Time
	// caches has, by disk ID, a function that loads the header cache once.
	caches map[uint64]func() *fragment.HeaderCache
}

func (c *checker) newCheckReader(options *pb.CheckOptions) *checkReader {
	return &checkReader{
		disks: c.disks, views: c.views, options: options, nextReads: map[uint64]time.Time{}, caches: map[uint64]func() *fragment.HeaderCache{},
	}
}

// checkFragments returns the error of each fragment of location.
func (r *checkReader) checkFragments(ctx context.Context, location fragment.Location) []error {
	return fragment.CollectFragmentErrors(location, func(fragmentIndex int) error {
		diskID, disks := location.Group.GetFragments()[fragmentIndex].GetDiskId(), r.disks
		if !r.options.GetNamesOnly() {
			delay := r.reserveRead(diskID, location.Geometry.GetFileSize(r.views.GetFragmentFormat()), time.Now())
			if err := timing.Sleep(ctx, delay); err != nil {
				return err
			}
			_, err := fragment.Verify(ctx, disks, location, fragmentIndex)
			return err
		}
		source, err := disks.GetReadable(diskID)
		if err == nil {
			_, err = disk.Call(ctx, disks, diskID, func() (any, error) {
				return nil, r.getCache(diskID, source).CheckFragment(location, fragmentIndex)
			})
		}
		return err
	})
}

// reserveRead returns how long after now a read of size bytes from the disk may start.
func (r *checkReader) reserveRead(diskID, size uint64, now time.Time) time.Duration {
	bytesPerSecond := r.options.GetDiskBytesPerSecond()
	if bytesPerSecond == 0 {
		return 0
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delay := max(0, r.nextReads[diskID].Sub(now))
	r.nextReads[diskID] = now.Add(delay).Add(time.Duration(size * uint64(time.Second) / bytesPerSecond))
	return delay
}

func (r *checkReader) getCache(diskID uint64, source *disk.Disk) *fragment.HeaderCache {
	r.mutex.Lock()
	load := r.caches[diskID]
	if load == nil {
		load = sync.OnceValue(func() *fragment.HeaderCache { return fragment.LoadHeaderCache(r.disks.Files, source) })
		r.caches[diskID] = load
	}
	r.mutex.Unlock()
	return load()
}
