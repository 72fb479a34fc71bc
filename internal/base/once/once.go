// Package once has the sync.Once functions for work that waits for the network or a timer. Concurrent
// callers wait on a channel, because a wait for a mutex stops the virtual time of testing/synctest.
package once

import (
	"sync"
	"sync/atomic"
)

// NewValues is sync.OnceValues.
func NewValues[A, B any](compute func() (A, B)) func() (A, B) {
	var isStarted, isDone atomic.Bool
	done, getResult := make(chan struct{}), sync.OnceValues(compute)
	return func() (A, B) {
		switch {
		case isDone.Load():
		case isStarted.Swap(true):
			<-done
		default:
			defer close(done)
			defer isDone.Store(true)
		}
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
