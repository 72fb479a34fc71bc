//go:build !linux && !darwin

package config

import (
	"errors"
	"os"
)

func lockFile(*os.File) error { return errors.ErrUnsupported }
