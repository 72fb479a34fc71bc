// Package threadlimit divides RLIMIT_NPROC among the parts of the process. Each goroutine that runs, or that is blocked
// in a system call, takes a thread, and the runtime crashes if it cannot create one.
package threadlimit

import "runtime"

// ampleLimit is the least limit that imposes no bound.
const ampleLimit = 4096

var limit = getLimit()

// LimitProcessors gives GOMAXPROCS at most a quarter of the limit. Call it at the start of the process.
func LimitProcessors() {
	if share := max(limit/4, 1); limit < ampleLimit && share < runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(share)
	}
}

// GetBlockingCount returns the number of concurrent system calls for each kind of slow call.
func GetBlockingCount() int { return max(limit/8, 1) }

// Gate admits GetBlockingCount goroutines. A nil Gate admits any number.
type Gate chan struct{}

// NewGate returns nil if the limit is ample.
func NewGate() Gate {
	if limit >= ampleLimit {
		return nil
	}
	return make(Gate, GetBlockingCount())
}

// AcquireSlot blocks until g has room.
func (g Gate) AcquireSlot() {
	if g != nil {
		g <- struct{}{}
	}
}

// ReleaseSlot follows AcquireSlot.
func (g Gate) ReleaseSlot() {
	if g != nil {
		<-g
	}
}
