//go:build !linux

package chaos

import "errors"

func mountTmpfs(string, int) error   { return errors.ErrUnsupported }
func unmountTmpfs(string) error      { return errors.ErrUnsupported }
func allocateFreeSpace(string) error { return errors.ErrUnsupported }
