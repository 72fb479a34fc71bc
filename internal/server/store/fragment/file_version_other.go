//go:build !linux && !darwin

package fragment

import (
	"io/fs"
)

func getFileVersion(fs.FileInfo) (inode uint64, changeNanos int64) { return 0, 0 }
