package consensus

import (
	"context"
	"sync"
)

// queue passes items to one consumer without blocking the producer, which bounds their number.
type queue[T any] struct {
	mutex  sync.Mutex
	items  []T
	signal chan struct{}
}

func newQueue[T any]() *queue[T] { return &queue[T]{signal: make(chan struct{}, 1)} }

func raiseSignal(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (q *queue[T]) pushItems(items ...T) {
	if len(items) == 0 {
		return
	}
	q.mutex.Lock()
	q.items = append(q.items, items...)
	q.mutex.Unlock()
	raiseSignal(q.signal)
}

// takeItems removes and returns all items.
func (q *queue[T]) takeItems() []T {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items := q.items
	q.items = nil
	return items
}

// consumeItems calls consume with all waiting items at a time, until ctx ends or consume fails.
func (q *queue[T]) consumeItems(ctx context.Context, consume func([]T) error) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-q.signal:
		}
		if items := q.takeItems(); len(items) > 0 {
			if err := consume(items); err != nil {
				return err
			}
		}
	}
}
