//go:build !unix

package setup

import "io/fs"

// getDeviceID identifies the file system that holds a file.
func getDeviceID(fs.FileInfo) (id uint64, isKnown bool) { return 0, false }

func checkWriteAccess(string) error { return nil }
