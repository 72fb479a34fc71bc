package mirrorlog

import (
	"fmt"
	"path/filepath"

	"github.com/fedstore/fedstore/internal/base/diskguard"
	"github.com/fedstore/fedstore/internal/base/diskspace"
)

// A log leaves a quarter of each disk, up to maxReservedBytes, to the Raft replica, without which the core exits.
const maxReservedBytes = 1 << 30

// Usage describes a Log on one disk.
type Usage struct {
	Directory string
	// The disk accepts no append while FreeBytes is below ReservedBytes.
	LogBytes, FreeBytes, ReservedBytes uint64
}

func getReservedBytes(space diskspace.Space) uint64 {
	return min(space.CapacityBytes/4, maxReservedBytes)
}

// checkReserve accepts a file system that cannot be measured. If it has failed, so will the write.
func checkReserve(path string) error {
	space, _ := diskspace.GetSpace(path)
	if reservedBytes := getReservedBytes(space); space.FreeBytes < reservedBytes {
		return fmt.Errorf("the disk of %s has %d bytes free, and %d are reserved for the metadata",
			path, space.FreeBytes, reservedBytes)
	}
	return nil
}

// ListUsage omits the disks that cannot be measured.
func (l *Log) ListUsage() (disks []Usage) {
	sizesByDirectory := map[string]uint64{}
	for _, file := range l.ListFiles() {
		for _, fileCopy := range file.Copies {
			sizesByDirectory[filepath.Dir(fileCopy.Path)] += uint64(fileCopy.Size)
		}
	}
	for diskIndex, directory := range l.directories {
		disk := l.disks[diskIndex]
		space, err := diskguard.CallIn(disk, func() (diskspace.Space, error) { return diskspace.GetSpace(disk.Path) })
		if err == nil {
			disks = append(disks, Usage{directory, sizesByDirectory[directory], space.FreeBytes, getReservedBytes(space)})
		}
	}
	return disks
}
