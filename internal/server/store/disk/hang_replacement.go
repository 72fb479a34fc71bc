package disk

import (
	"context"
	"os"
	"slices"
	"sync/atomic"

	"github.com/fedstore/fedstore/internal/base/timing"
)

// maxBlockedLookupCount bounds the threads that the lookups of one hung path can block.
const maxBlockedLookupCount = 64

// watchForReplacement gives the path of target a new disk and monitor, if target is unmounted while its own
// monitor is blocked. It returns when ctx ends or target leaves the set.
func (m *Monitor) watchForReplacement(ctx context.Context, target *Disk) {
	var isUnmounted atomic.Bool
	var runningLookupCount atomic.Int32
	var previousMounts []byte
	for range timing.Repeat(ctx, diskCheckInterval, timing.FixedDelay) {
		if !slices.Contains(m.disks.ListAll(), target) {
			return
		}
		wasUnmounted := isUnmounted.Swap(false)
		if !slices.Contains(m.disks.listHung(), target) {
			continue
		}
		if wasUnmounted {
			if successor := m.disks.replaceDisk(target); successor != nil {
				go m.MonitorDisk(ctx, successor)
			}
			target.hold.Close()
			return
		}
		// A lookup can block too. Another one can then succeed only if the mounts have changed.
		mounts, _ := os.ReadFile("/proc/self/mountinfo") // Without it, only one lookup runs at a time.
		runningCount := runningLookupCount.Load()
		if runningCount == 0 || runningCount < maxBlockedLookupCount && !slices.Equal(mounts, previousMounts) {
			previousMounts = mounts
			runningLookupCount.Add(1)
			go func() {
				defer runningLookupCount.Add(-1)
				isUnmounted.Store(target.hold.isUnmounted(target.Path))
			}()
		}
	}
}

// replaceDisk returns an unchecked disk that takes the path and ID of hung, or nil if that has left the set.
func (s *Set) replaceDisk(hung *Disk) *Disk {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.Index(s.disks, hung)
	if index < 0 {
		return nil
	}
	s.disks[index] = newUncheckedDisk(hung.Path)
	s.disks[index].id, s.disks[index].ownedID = hung.id, hung.ownedID
	s.replacedDisks = append(s.replacedDisks, hung)
	return s.disks[index]
}
