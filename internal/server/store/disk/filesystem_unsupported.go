//go:build !linux && !darwin

package disk

import (
	"fmt"
	"runtime"
)

func (OSFileSystem) GetUsage(path string) (Usage, error) {
	return Usage{}, fmt.Errorf("get usage of disk %q: a store does not run on %s", path, runtime.GOOS)
}
