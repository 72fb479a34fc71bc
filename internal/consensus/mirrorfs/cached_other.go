//go:build !linux

package mirrorfs

import "github.com/cockroachdb/pebble/v2/vfs"

func readFromPageCache(vfs.File, []byte, int64) bool { return false }
