// Package once replaces sync.Once for work that waits for the network or a timer. Concurrent callers
// wait on a channel, because a wait for a mutex stops the virtual time of testing/synctest.
package once

import (
	"sync"
	"sync/atomic"
)

// Once is sync.Once.
type Once struct{ done atomic.Pointer[chan struct{}] }

// Do calls work, or waits for the first caller's work.
func (o *Once) Do(work func()) {
	if o.done.Load() == nil {
		if done := make(chan struct{}); o.done.CompareAndSwap(nil, &done) {
			defer close(done)
			work()
			return
		}
	}
	<-*o.done.Load()
}

// NewValues is sync.OnceValues.
func NewValues[A, B any](compute func() (A, B)) func() (A, B) {
	var first Once
	getResult := sync.OnceValues(compute)
	return func() (A, B) {
		first.Do(func() { getResult() })
		return getResult()
	}
}

// NewValue is sync.OnceValue.
func NewValue[A any](compute func() A) func() A {
	getResult := NewValues(func() (A, struct{}) { return compute(), struct{}{} })
	return func() A {
		value, _ := getResult()
		return value
	}
}
