package store

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/statedir"
)

const (
	labelFileName         = "fedstore-disk.json"
	fragmentDirectoryName = "fragments"
	labelFormatVersion    = 1
	maxLabelSize          = 4096
	// diskIDBitCount keeps a disk ID exact in the JSON numbers of every language.
	diskIDBitCount = 53
)

// diskLabel identifies a disk, wherever it is mounted.
type diskLabel struct {
	FormatVersion int    `json:"format_version"`
	ID            uint64 `json:"id"`
	Site          string `json:"site"`
}

// LabelDisk makes the directory at path, which it creates if necessary, a fragment disk of site,
// and returns the disk's ID. An empty disk that site has already labelled keeps its ID. A disk of
// another site is refused. So is a disk with fragments, since a new federation would delete them.
func LabelDisk(path, site string) (uint64, error) {
	files := osFileSystem{}
	fragmentDirectory := filepath.Join(path, fragmentDirectoryName)
	directories, _ := files.ListNames(fragmentDirectory)
	for _, directory := range directories {
		if names, err := files.ListNames(filepath.Join(fragmentDirectory, directory)); err != nil || len(names) > 0 {
			return 0, errcode.New(errcode.Invalid, "disk %q already holds fragments: erase it, or list it in the configuration of its own store", path)
		}
	}
	label, err := readLabel(files, path, site)
	if !errors.Is(err, fs.ErrNotExist) {
		return label.ID, err
	}
	var random [8]byte
	_, _ = rand.Read(random[:]) // never fails
	label = diskLabel{labelFormatVersion, max(1, binary.BigEndian.Uint64(random[:])>>(64-diskIDBitCount)), site}
	if err := writeLabel(path, label); err != nil {
		return 0, fmt.Errorf("label disk %q: %w", path, err)
	}
	return label.ID, nil
}

func writeLabel(path string, label diskLabel) error {
	encoded, err := json.Marshal(label)
	if err == nil {
		err = os.MkdirAll(filepath.Join(path, fragmentDirectoryName), directoryMode)
	}
	if err == nil {
		err = statedir.WriteFile(filepath.Join(path, labelFileName), append(encoded, '\n'))
	}
	if err != nil {
		return err
	}
	return statedir.SyncDirectory(filepath.Dir(filepath.Clean(path)))
}

// readLabel returns the label of the disk at path. The error wraps fs.ErrNotExist if it has none.
func readLabel(files fileSystem, path, site string) (diskLabel, error) {
	file, err := files.Open(filepath.Join(path, labelFileName))
	if err != nil {
		return diskLabel{}, fmt.Errorf("read label of disk %q: %w", path, err)
	}
	defer file.Close()
	encoded, err := io.ReadAll(io.NewSectionReader(file, 0, maxLabelSize))
	if err != nil {
		return diskLabel{}, fmt.Errorf("read label of disk %q: %w", path, err)
	}
	var label diskLabel
	switch err := json.Unmarshal(encoded, &label); {
	case label.FormatVersion > labelFormatVersion:
		return diskLabel{}, errcode.New(errcode.Invalid, "disk %q has format version %d, but this program supports up to %d: upgrade it",
			path, label.FormatVersion, labelFormatVersion)
	case err != nil || label.ID == 0 || label.FormatVersion < 1:
		return diskLabel{}, errcode.New(errcode.Corrupt, "label %q of disk %q is malformed", labelFileName, path)
	case label.Site != site:
		return diskLabel{}, errcode.New(errcode.Invalid, "disk %q belongs to site %q, not to %q", path, label.Site, site)
	}
	return label, nil
}
