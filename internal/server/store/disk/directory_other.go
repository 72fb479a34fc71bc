//go:build !linux

package disk

import "os"

func readEntries(directory *os.File) (entries []DirectoryEntry, err error) {
	names, err := directory.Readdirnames(0)
	for _, name := range names {
		entries = append(entries, DirectoryEntry{Name: name})
	}
	return entries, err
}
