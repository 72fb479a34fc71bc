package watchdog

import (
	"errors"
	"fmt"
	"sync"
	"time"
)

// ErrBlocked distinguishes a process that waits for a file from one that has failed.
var ErrBlocked = errors.New(
	"the agent is running, but waits for a file system that is recalling from tape, slow or hung")

// FileCalls tracks the running calls to a file system, which cannot be cancelled. The zero value is
// ready, and safe for concurrent use.
type FileCalls struct {
	mutex   sync.Mutex
	running map[*FileCall]struct{}
}

// FileCall is a series of calls by one goroutine.
type FileCall struct {
	calls *FileCalls

	mutex sync.Mutex
	path  string
	// start is a monotonic duration since epoch.
	start time.Duration
}

// BeginCall notes that a call for path starts. The caller must call End.
func (c *FileCalls) BeginCall(path string) *FileCall {
	call := &FileCall{calls: c, path: path, start: time.Since(epoch)}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.running == nil {
		c.running = map[*FileCall]struct{}{}
	}
	c.running[call] = struct{}{}
	return call
}

// BeginNext is End and BeginCall without the lock that all goroutines share.
func (c *FileCall) BeginNext(path string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.path, c.start = path, time.Since(epoch)
}

// End notes that the call has returned.
func (c *FileCall) End() {
	c.calls.mutex.Lock()
	defer c.calls.mutex.Unlock()
	delete(c.calls.running, c)
}

// DescribeOverdueCall describes the oldest call, or returns "" if none has run for minDuration.
func (c *FileCalls) DescribeOverdueCall(minDuration time.Duration) (description string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for call := range c.running {
		call.mutex.Lock()
		if duration := time.Since(epoch) - call.start; duration >= minDuration {
			minDuration = duration
			description = fmt.Sprintf("reading %.200q has taken %s", call.path, duration.Round(100*time.Millisecond))
		}
		call.mutex.Unlock()
	}
	return description
}
