package mirrorfs

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// resetName is a regular file of the mirror, so that each new member receives it.
const resetName = "RESET"

// resetRecord describes the reset with which a mirror began.
type resetRecord struct {
	// Stamp exceeds that of each copy from before the reset.
	Stamp  int64  `json:"stamp"`
	Suffix string `json:"suffix"`
}

// RecordReset makes Check add suffix to the name of each root from before f was opened, instead of erasing it.
func (f *FS) RecordReset(suffix string) error {
	file, err := f.Create(resetName, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = errors.Join(json.NewEncoder(file).Encode(resetRecord{f.label.Stamp, suffix}), file.Sync(), file.Close())
	for _, m := range f.getMembers() {
		err = errors.Join(err, f.syncDirectory(m.root))
	}
	return err
}

// moveCopyAside renames root, which is not a member, if it has a copy that was absent during the reset.
func (f *FS) moveCopyAside(root string) error {
	found, _ := f.readLabel(root) // A root without a label has no complete copy.
	if found.Stamp < minConfirmedStamp {
		return nil
	}
	file, err := f.Open(resetName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	var reset resetRecord
	_ = json.NewDecoder(io.LimitReader(file, maxLabelSize)).Decode(&reset) // A damaged record must not stop rebuilds.
	if found.Stamp >= reset.Stamp {
		return nil
	}
	f.logger.Warn("moving aside metadata from before 'core reset'", "directory", root+reset.Suffix)
	err = f.guarded.findDisk(root).runCall(func() error { return f.guarded.FS.Rename(root, root+reset.Suffix) })
	if errors.Is(err, fs.ErrExist) {
		return nil // The reset has kept this disk's copy, so root is an image that was put there later.
	}
	return err
}
