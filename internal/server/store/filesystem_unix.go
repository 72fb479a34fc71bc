//go:build linux || darwin

package store

import "github.com/fedstore/fedstore/internal/base/diskspace"

func (osFileSystem) GetUsage(path string) (deviceUsage, error) {
	space, err := diskspace.GetSpace(path)
	return deviceUsage{space.CapacityBytes, space.FreeBytes}, err
}
