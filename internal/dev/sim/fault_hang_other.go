//go:build !linux

package sim

import (
	"context"
	"errors"
)

// HangOpens needs Linux.
func (d Disk) HangOpens(context.Context) error { return errors.ErrUnsupported }
