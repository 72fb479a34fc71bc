//go:build unix

package statedir

import (
	"os"
	"syscall"
)

// CopyOwner gives path the user and group of the file reference, if the process runs as root. A node
// that runs as that user could otherwise not read what an administrator's command wrote.
func CopyOwner(path, reference string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	expectedInfo, err := os.Stat(reference)
	if err != nil {
		return err
	}
	actualInfo, err := os.Lstat(path)
	if err != nil {
		return err
	}
	expected, actual := expectedInfo.Sys().(*syscall.Stat_t), actualInfo.Sys().(*syscall.Stat_t)
	if actual.Uid == expected.Uid && actual.Gid == expected.Gid {
		return nil
	}
	return os.Lchown(path, int(expected.Uid), int(expected.Gid))
}

// GetUserID returns the owner of the file at path.
func GetUserID(path string) (userID uint32, isKnown bool) {
	var status syscall.Stat_t
	err := syscall.Stat(path, &status)
	return status.Uid, err == nil
}
