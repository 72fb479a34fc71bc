//go:build !linux && !darwin

package destination

import "io/fs"

// getStamp returns 0 without a ctime, so a mirror hashes every file.
func getStamp(fs.FileInfo) uint64 { return 0 }

func getCtimeNanos(fs.FileInfo) int64 { return 0 }
