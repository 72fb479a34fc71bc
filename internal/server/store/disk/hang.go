package disk

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

// listHung returns the disks that fail checkResponsive.
func (s *Set) listHung() (hung []*Disk) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, candidate := range slices.Concat(s.disks, s.replacedDisks) {
		if candidate.checkResponsive() != nil {
			hung = append(hung, candidate)
		}
	}
	return hung
}

// AbandonIfHung returns the result of call, which may use any disk, unless one hangs meanwhile. It then
// cancels call and returns, so that the caller's queue continues on the other disks. An abandoned call
// keeps its stripe's lock until it ends, or another operation revokes that.
func AbandonIfHung[T any](
	ctx context.Context, disks *Set, call func(context.Context) (T, error),
) (none T, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var result T
	done, alreadyHung := make(chan error, 1), disks.listHung()
	go func() {
		var err error
		result, err = call(ctx)
		done <- err
	}()
	for {
		select {
		case err := <-done:
			return result, err
		case <-time.After(diskCheckInterval):
		}
		for _, hung := range disks.listHung() {
			if !slices.Contains(alreadyHung, hung) {
				return none, errcode.New(errcode.Unavailable, "disk %q has stopped responding", hung.Path)
			}
		}
	}
}

// Call returns the result of call, but abandons it when ctx ends or the disk fails, since it may hang.
func Call[T any](ctx context.Context, disks *Set, diskID uint64, call func() (T, error)) (none T, err error) {
	if _, err := disks.GetReadable(diskID); err != nil {
		return none, err
	}
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = call()
		done <- err
	}()
	for {
		select {
		case err := <-done:
			return result, err
		case <-time.After(diskCheckInterval):
		}
		if _, err := disks.GetReadable(diskID); err != nil || ctx.Err() != nil {
			return none, errors.Join(err, context.Cause(ctx))
		}
	}
}

// RunConcurrently calls visit for each item in its own goroutine, and returns the first error.
func RunConcurrently[T any](items []T, visit func(T) error) error {
	var group errgroup.Group
	for _, item := range items {
		group.Go(func() error { return visit(item) })
	}
	return group.Wait()
}
