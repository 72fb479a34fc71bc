//go:build !linux

package sim

import (
	"context"
	"errors"
)

// LimitFileSize needs Linux.
func (f *Federation) LimitFileSize(string, uint64) error { return errors.ErrUnsupported }

// SuspendSite needs Linux.
func (f *Federation) SuspendSite(context.Context, string) error { return errors.ErrUnsupported }

// LimitDescriptors needs Linux.
func (f *Federation) LimitDescriptors(string, uint64) error { return errors.ErrUnsupported }
