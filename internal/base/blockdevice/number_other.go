//go:build !unix

package blockdevice

import "path/filepath"

func getDeviceNumber(path string) (string, error) { return filepath.VolumeName(path), nil }
