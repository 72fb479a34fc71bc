package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

const (
	directoryBufferSize = 64 << 10
	// These are the offsets of d_reclen and d_name in struct linux_dirent64, which starts with d_ino.
	recordSizeOffset = 16
	nameOffset       = 19
)

// readEntries calls getdents64, because package os drops the inode numbers.
func readEntries(directory *os.File) (entries []DirectoryEntry, _ error) {
	buffer := make([]byte, directoryBufferSize)
	for {
		size, err := unix.Getdents(int(directory.Fd()), buffer)
		switch {
		case errors.Is(err, unix.EINTR):
			continue
		case err != nil:
			return entries, &fs.PathError{Op: "getdents", Path: directory.Name(), Err: err}
		case size == 0:
			return entries, nil
		}
		for records := buffer[:size]; len(records) > 0; {
			recordSize := binary.NativeEndian.Uint16(records[recordSizeOffset:])
			name, _, _ := bytes.Cut(records[nameOffset:recordSize], []byte{0})
			if string(name) != "." && string(name) != ".." {
				entries = append(entries, DirectoryEntry{string(name), binary.NativeEndian.Uint64(records)})
			}
			records = records[recordSize:]
		}
	}
}
