//go:build !linux && !darwin

package disk

import (
	"fmt"
	"runtime"
)

func (osFileSystem) GetUsage(path string) (deviceUsage, error) {
	return deviceUsage{}, fmt.Errorf("get usage of disk %q: a store does not run on %s", path, runtime.GOOS)
}
