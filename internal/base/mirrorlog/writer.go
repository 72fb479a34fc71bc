package mirrorlog

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
)

// Writer appends the same bytes to each copy of a new file. It never writes to a copy again after an
// error, so a torn record is always the last of its copy. It is not safe for concurrent use.
type Writer struct {
	log *Log
	// copies is indexed by disk. Each is nil, or holds everything that has been appended.
	copies []*os.File
}

// CreateFile creates the file name, which begins with header, on each disk that works. It always returns a
// Writer, and the errors of the other disks. The header is durable after the first append.
func (l *Log) CreateFile(name string, header []byte) (*Writer, error) {
	w := &Writer{log: l, copies: make([]*os.File, len(l.directories))}
	_, err := l.runOnOwnDisks(func(diskIndex int, directory string) (err error) {
		w.copies[diskIndex], err = l.disks[diskIndex].OpenFile(func() (*os.File, error) {
			return openCopy(filepath.Join(directory, name), createNew)
		})
		return err
	})
	return w, errors.Join(err, w.applyToCopies(func(file *os.File) error {
		_, err := file.Write(header)
		return err
	}))
}

// Append returns the errors of the disks that it dropped. Afterwards, data is durable on GetCopyCount disks.
// A hung disk may write data later, so the caller must not modify it.
func (w *Writer) Append(data []byte) error {
	return w.applyToCopies(func(file *os.File) error {
		_, err := appendAndSync(file, bytes.NewReader(data))
		return err
	})
}

// applyToCopies drops the copies on which operation fails.
func (w *Writer) applyToCopies(operation func(*os.File) error) error {
	_, err := w.log.runConcurrently(func(diskIndex int, _ string) error {
		file := w.copies[diskIndex]
		if file == nil {
			return nil
		}
		err := w.log.disks[diskIndex].RunCall(func() error { return operation(file) })
		if err != nil {
			w.closeCopy(diskIndex)
		}
		return err
	})
	return err
}

// GetCopyCount returns the number of disks that hold everything that has been appended.
func (w *Writer) GetCopyCount() (copyCount int) {
	for _, file := range w.copies {
		if file != nil {
			copyCount++
		}
	}
	return copyCount
}

// DropDeletedCopies drops the copies that are no longer under their names, as on a replaced disk.
func (w *Writer) DropDeletedCopies() {
	for diskIndex, file := range w.copies {
		if file == nil {
			continue
		}
		err := w.log.disks[diskIndex].RunCall(func() error {
			_, err := os.Stat(file.Name())
			return err
		})
		if err != nil {
			w.closeCopy(diskIndex)
		}
	}
}

// IsDegraded reports whether a disk has been dropped.
func (w *Writer) IsDegraded() bool { return w.GetCopyCount() < len(w.copies) }

// Close drops all disks. The zero Writer is closed.
func (w *Writer) Close() {
	for diskIndex := range w.copies {
		w.closeCopy(diskIndex)
	}
}

func (w *Writer) closeCopy(diskIndex int) {
	if file := w.copies[diskIndex]; file != nil {
		_ = w.log.disks[diskIndex].CloseFile(file) // Every successful append has been synced.
		w.copies[diskIndex] = nil
	}
}
