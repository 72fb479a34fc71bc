//go:build unix

package blockdevice

import (
	"fmt"
	"io/fs"

	"golang.org/x/sys/unix"
)

func getDeviceNumber(path string) (string, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return "", &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	number := uint64(status.Dev) //nolint:unconvert // The type differs between systems.
	return fmt.Sprintf("%d:%d", unix.Major(number), unix.Minor(number)), nil
}
