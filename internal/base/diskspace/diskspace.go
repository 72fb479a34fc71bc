// Package diskspace measures file systems.
package diskspace

// Space is the size of a file system. FreeBytes omits the blocks that only root can use.
type Space struct{ CapacityBytes, FreeBytes uint64 }
