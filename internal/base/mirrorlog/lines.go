package mirrorlog

import (
	"bytes"
	"errors"
	"maps"
	"path/filepath"
	"slices"
)

// AppendLine adds line, which has no newline, to the file name on each disk, and returns as ApplyToDisks does.
func (l *Log) AppendLine(name, line string) (copyCount int, _ error) {
	return l.ApplyToDisks(func(_ int, directory string) error { return appendLines(filepath.Join(directory, name), line) })
}

func appendLines(path string, lines ...string) error {
	data := []byte("\n") // It ends a torn line.
	for _, line := range lines {
		data = append(append(data, line...), '\n')
	}
	_, err := AppendToCopy(path, OpenOrCreate, data)
	return err
}

// ReadLines returns the union of the lines of the copies. It fails only if none is readable.
func (f File) ReadLines() (map[string]bool, error) {
	lines, failures := map[string]bool{}, []error(nil)
	for _, fileCopy := range f.Copies {
		if err := fileCopy.addLines(lines); err != nil {
			failures = append(failures, err)
		}
	}
	if len(failures) < len(f.Copies) {
		return lines, nil
	}
	return lines, errors.Join(failures...)
}

func (c Copy) addLines(lines map[string]bool) error {
	content := make([]byte, c.Size)
	size, err := c.ReadAt(content, 0)
	for line := range bytes.SplitSeq(content[:size], []byte("\n")) {
		if len(line) > 0 {
			lines[string(line)] = true
		}
	}
	return err
}

// MergeLines appends to each disk's copy of file the lines that only another copy has. It may run beside AppendLine.
func (l *Log) MergeLines(file File) error {
	allLines, err := file.ReadLines()
	if err != nil {
		return err
	}
	_, err = l.runOnOwnDisks(func(diskIndex int, directory string) error {
		path, ownLines := filepath.Join(directory, file.Name), map[string]bool{}
		if i := slices.IndexFunc(file.Copies, func(fileCopy Copy) bool { return fileCopy.Path == path }); i >= 0 {
			if err := file.Copies[i].addLines(ownLines); err != nil {
				return err
			}
		}
		missing := slices.DeleteFunc(slices.Sorted(maps.Keys(allLines)), func(line string) bool { return ownLines[line] })
		if len(missing) == 0 {
			return nil
		}
		return l.disks[diskIndex].RunCall(func() error { return appendLines(path, missing...) })
	})
	return err
}
