package store

import (
	"context"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

// listHung returns the disks that fail checkResponsive.
func (s *diskSet) listHung() (hung []*disk) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, candidate := range slices.Concat(s.disks, s.replacedDisks) {
		if candidate.checkResponsive() != nil {
			hung = append(hung, candidate)
		}
	}
	return hung
}

// abandonIfHung returns the result of call, which may use any disk, unless one hangs meanwhile. It then
// cancels call and returns, so that the caller's queue continues on the other disks. An abandoned call
// keeps its stripe's lock until it ends, or another operation revokes that.
func abandonIfHung[T any](
	ctx context.Context, disks *diskSet, call func(context.Context) (T, error),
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
				return none, errcode.New(errcode.Unavailable, "disk %q has stopped responding", hung.path)
			}
		}
	}
}
