package console

import (
	"context"
	"sync"
)

// maxRunningCountCount bounds the names whose directories are being counted.
const maxRunningCountCount = 16

// countLimiter admits one count of each name. The first count reads a whole collection, and concurrent ones would
// repeat that work at the core instead of using its result. The zero value is ready for use.
type countLimiter struct {
	mutex sync.Mutex
	// running has, by name, a channel that is closed when the count ends.
	running map[string]chan struct{}
}

// acquireName returns nil if ctx ends first, or if maxRunningCountCount other names are being counted.
func (l *countLimiter) acquireName(ctx context.Context, name string) (release func()) {
	for {
		l.mutex.Lock()
		ended, isRunning := l.running[name]
		if !isRunning {
			defer l.mutex.Unlock()
			return l.addName(name)
		}
		l.mutex.Unlock()
		select {
		case <-ended:
		case <-ctx.Done():
			return nil
		}
	}
}

// addName requires l.mutex.
func (l *countLimiter) addName(name string) (release func()) {
	if len(l.running) >= maxRunningCountCount {
		return nil
	}
	if l.running == nil {
		l.running = map[string]chan struct{}{}
	}
	l.running[name] = make(chan struct{})
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		close(l.running[name])
		delete(l.running, name)
	}
}
