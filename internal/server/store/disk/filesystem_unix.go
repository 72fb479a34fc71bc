//go:build linux || darwin

package disk

import "github.com/fedstore/fedstore/internal/base/diskspace"

func (OSFileSystem) GetUsage(path string) (Usage, error) {
	space, err := diskspace.GetSpace(path)
	return Usage{space.CapacityBytes, space.FreeBytes}, err
}
