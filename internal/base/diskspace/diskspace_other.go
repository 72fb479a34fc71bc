//go:build !linux && !darwin

package diskspace

import "errors"

// GetSpace is not supported on this system.
func GetSpace(string) (Space, error) { return Space{}, errors.ErrUnsupported }
