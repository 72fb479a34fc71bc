// Package disklabel reads and writes the files that identify a fragment disk and its owner.
//
// A label of format 1 has only the disk's ID and site. Format 2 binds it to a federation and a node,
// and has a checksum. While a store may still go back to a release that reads only format 1, the
// bound label is kept in a second file beside the first.
package disklabel

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/statedir"
)

// The names in a disk's root directory.
const (
	FileName              = "fedstore-disk.json"
	BindingFileName       = "fedstore-owner.json"
	FragmentDirectoryName = "fragments"
)

const (
	unboundFormat = 1
	boundFormat   = 2
	maxFileSize   = 4096
)

// Owner is the store that may use a disk. Federation and Node are empty in an unbound label.
type Owner struct {
	Site       string `json:"site"`
	Federation string `json:"federation,omitempty"`
	Node       string `json:"node,omitempty"`
}

// Label identifies a disk, wherever it is mounted.
type Label struct {
	// FormatVersion is that of the file FileName.
	FormatVersion int    `json:"format_version"`
	ID            uint64 `json:"id"`
	Owner
	// Checksum is the CRC-32 of the encoding of the other fields, in format 2.
	Checksum uint32 `json:"checksum,omitempty"`
}

// IsBound reports whether the label names a federation and a node.
func (l Label) IsBound() bool { return l.Federation != "" }

// IsUpgraded reports whether the file FileName itself has the binding.
func (l Label) IsUpgraded() bool { return l.FormatVersion == boundFormat }

// CheckSite returns errcode.Invalid if the label of the disk at path names another federation or site than owner.
func (l Label) CheckSite(path string, owner Owner) error {
	switch {
	case l.IsBound() && l.Federation != owner.Federation:
		return errcode.New(errcode.Invalid, "disk %q belongs to federation %q, not to %q: unmount it, or erase it",
			path, l.Federation, owner.Federation)
	case l.Site != owner.Site:
		return errcode.New(errcode.Invalid, "disk %q belongs to site %q, not to %q", path, l.Site, owner.Site)
	}
	return nil
}

func (l Label) getChecksum() uint32 {
	l.Checksum = 0
	encoded, _ := json.Marshal(l) // never fails
	return crc32.ChecksumIEEE(encoded)
}

// Read returns the label of the disk at path. The error wraps fs.ErrNotExist if it has none, and is
// errcode.Corrupt if the label is damaged.
func Read(path string) (Label, error) {
	label, err := readFile(filepath.Join(path, FileName))
	if err != nil || label.IsBound() {
		return label, err
	}
	binding, err := readFile(filepath.Join(path, BindingFileName))
	switch {
	case errors.Is(err, fs.ErrNotExist) || errcode.Get(err) == errcode.Corrupt || errcode.Get(err) == errcode.Invalid:
		return label, nil // The store binds the disk again, by its fragments.
	case err != nil:
		return Label{}, err
	case binding.ID != label.ID || binding.Site != label.Site:
		return Label{}, errcode.New(errcode.Corrupt, "label of disk %q is damaged: it differs from %s",
			path, BindingFileName)
	}
	label.Owner = binding.Owner
	return label, nil
}

func readFile(path string) (Label, error) {
	file, err := os.Open(path)
	if err != nil {
		return Label{}, fmt.Errorf("read disk label: %w", err)
	}
	defer file.Close()
	encoded, err := io.ReadAll(io.LimitReader(file, maxFileSize))
	if err != nil {
		return Label{}, fmt.Errorf("read disk label: %w", err)
	}
	return parseLabel(path, encoded)
}

func parseLabel(path string, encoded []byte) (label Label, _ error) {
	err := json.Unmarshal(encoded, &label)
	isUnbound := label == Label{FormatVersion: unboundFormat, ID: label.ID, Owner: Owner{Site: label.Site}}
	isBound := label.IsUpgraded() && label.IsBound() && label.Checksum == label.getChecksum()
	switch {
	case label.FormatVersion > boundFormat:
		return Label{}, errcode.New(errcode.Invalid,
			"label %q has format version %d, but this program supports up to %d: upgrade it, or replace the disk",
			path, label.FormatVersion, boundFormat)
	case err != nil || label.ID == 0 || !isUnbound && !isBound:
		return Label{}, errcode.New(errcode.Corrupt, "label %q is damaged", path)
	}
	return label, nil
}

func writeFile(path string, label Label) error {
	if label.IsBound() {
		label.FormatVersion = boundFormat
		label.Checksum = label.getChecksum()
	}
	encoded, _ := json.Marshal(label) // never fails
	if err := statedir.WriteFile(path, append(encoded, '\n')); err != nil {
		return fmt.Errorf("write disk label %q: %w", path, err)
	}
	return nil
}

// Create writes an unbound label and the fragment directory to the existing directory at path.
func Create(path string, id uint64, site string) (Label, error) {
	if err := statedir.CreateDirectory(filepath.Join(path, FragmentDirectoryName)); err != nil {
		return Label{}, err
	}
	if err := removeBinding(path); err != nil {
		return Label{}, err
	}
	label := Label{FormatVersion: unboundFormat, ID: id, Owner: Owner{Site: site}}
	return label, writeFile(filepath.Join(path, FileName), label)
}

// Bind makes owner the owner of the disk at path, which has label. It keeps the format of the file FileName.
func Bind(path string, label Label, owner Owner) error {
	label.Owner = owner
	if label.IsUpgraded() {
		return Upgrade(path, label)
	}
	return writeFile(filepath.Join(path, BindingFileName), label)
}

// Upgrade writes a bound label in format 2, which earlier releases refuse.
func Upgrade(path string, label Label) error {
	if err := writeFile(filepath.Join(path, FileName), label); err != nil {
		return err
	}
	return removeBinding(path)
}

func removeBinding(path string) error {
	if err := os.Remove(filepath.Join(path, BindingFileName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// HasFragments reports whether any stripe directory of the disk at path has an entry.
func HasFragments(path string) (bool, error) {
	root := filepath.Join(path, FragmentDirectoryName)
	entries, err := os.ReadDir(root)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	for _, entry := range entries {
		if !entry.IsDir() {
			return true, nil
		}
		directory, err := os.Open(filepath.Join(root, entry.Name()))
		if err != nil {
			return false, err
		}
		_, err = directory.Readdirnames(1)
		_ = directory.Close()
		if !errors.Is(err, io.EOF) {
			return err == nil, err
		}
	}
	return false, nil
}
