// Package mirrorfs is a Pebble file system that keeps every file in one directory per disk.
//
// A write, sync or rename returns once every member has done it. A member that fails or hangs while
// another succeeds is dropped, and the change is recorded on the remaining members before the
// operation returns, so the directory with the newest label always has everything that was synced.
// Check replaces a dropped member, on its own disk or a spare, while the file system is in use.
package mirrorfs

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	labelName         = "MIRROR"
	stagingName       = "MIRROR.staging"
	highWaterMarkName = "MIRROR.witness"
	lockName          = "MIRROR.lock"
	formatVersion     = 1
	maxLabelSize      = 4 << 10
	// stampInterval is the age from which a copy of one member is recognized as stale.
	stampInterval = 30 * time.Second
)

// errCorruptLabel means that a label file is present and readable, and has invalid content.
var errCorruptLabel = errors.New("invalid syntax or wrong checksum")

// label marks a complete member.
type label struct {
	FormatVersion int `json:"format_version"`
	// Generation changes with the set of members and at every Open.
	Generation int64 `json:"generation"`
	// Stamp increases with every label written. It is Unix time unless the clock went back.
	Stamp int64 `json:"stamp"`
	// Checksum is the CRC-32 of the other three fields. Every format keeps it.
	Checksum uint32 `json:"checksum"`
}

func (l label) computeChecksum() uint32 {
	return crc32.ChecksumIEEE(fmt.Appendf(nil, "%d %d %d", l.FormatVersion, l.Generation, l.Stamp))
}

// member is one directory while it is part of the mirror.
type member struct {
	root string
	lock io.Closer
}

// FS implements vfs.FS. Names are relative to the members' roots.
type FS struct {
	base          vfs.FS
	roots         []string
	checkRoot     func(string) error
	listSpares    func() []string
	isSpareUsable func(string) bool
	isStale       bool
	logger        *slog.Logger
	guarded       *guardedFS
	isProvisional atomic.Bool
	// isConfirmed spares later calls of Confirm the wait for labelMutex.
	isConfirmed atomic.Bool
	// supersedingStamp is the lowest stamp to which f yields while it is provisional.
	supersedingStamp int64
	// generationOnSpares is the latest generation that a spare had recorded at Open.
	generationOnSpares int64
	// failures holds, by root, the last error that kept it out of the mirror.
	failures sync.Map
	// unfinishedTables holds, by name, a channel for each table that is being written. Closing the table closes it.
	unfinishedTables sync.Map
	// members is never empty and is replaced on a change. Reads use the first.
	members atomic.Pointer[[]*member]
	// changeMutex is held for reading by operations that change files, and for writing to add a member.
	changeMutex sync.RWMutex
	// labelMutex guards label and changes of members.
	labelMutex sync.Mutex
	label      label

	// Only Open and Check use these.
	spares           []string
	failedAt         map[string]time.Time // of the last failed rebuild, by root
	degradedAt       time.Time            // since when members are missing
	markedGeneration int64
}

func (f *FS) readLabel(root string) (label, error) { return f.readLabelFile(root, labelName) }

func (f *FS) readLabelFile(root, name string) (label, error) {
	var result label
	var content []byte
	file, err := f.base.Open(f.base.PathJoin(root, name))
	if errors.Is(err, fs.ErrNotExist) {
		return label{}, err
	} else if err == nil {
		content, err = io.ReadAll(io.LimitReader(file, maxLabelSize))
		err = errors.Join(err, file.Close())
	}
	if err == nil && len(content) == 0 {
		err = io.ErrUnexpectedEOF
	} else if err == nil && (json.Unmarshal(content, &result) != nil || result.Checksum != result.computeChecksum()) {
		err = errCorruptLabel
	}
	result.Checksum = 0
	if err != nil {
		return label{}, fmt.Errorf("%w in %q: %w", errUnreadableLabel, root, err)
	}
	return result, nil
}

func (f *FS) writeLabel(root string) error {
	if err := f.checkSuperseded(root); err != nil {
		return err
	}
	return f.writeLabelFile(root, labelName, f.label)
}

func (f *FS) writeLabelFile(root, name string, value label) error {
	value.Checksum = value.computeChecksum()
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	temporaryPath := f.base.PathJoin(root, name+".new")
	file, err := f.base.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(f.base.Rename(temporaryPath, f.base.PathJoin(root, name)), f.syncDirectory(root))
}

// setMembers labels members with a new generation and installs those that took the label. It
// requires labelMutex unless f is not yet shared.
func (f *FS) setMembers(members []*member) error {
	f.label.FormatVersion, f.label.Stamp = formatVersion, f.getNextStamp()
	f.label.Generation = f.label.Stamp
	for i, m := range members {
		if err := f.writeLabel(m.root); err != nil && len(members) == 1 {
			return fmt.Errorf("label the last metadata directory %q: %w", m.root, err)
		} else if err != nil {
			return f.setMembersExcept(members, i, err)
		}
	}
	f.members.Store(&members)
	return nil
}

// setMembersExcept is setMembers without members[failedIndex], which it releases on success.
func (f *FS) setMembersExcept(members []*member, failedIndex int, cause error) error {
	err := f.setMembers(slices.Delete(slices.Clone(members), failedIndex, failedIndex+1))
	if err == nil {
		f.releaseMember(members[failedIndex], cause)
	}
	return err
}

// releaseMember removes the label of m. Another member must have one, because Open empties the
// directories if it finds no label, and a full disk permits a removal but no new label.
func (f *FS) releaseMember(m *member, cause error) {
	f.logger.Error("a metadata disk failed; continuing on the others", "directory", m.root, "error", cause)
	f.failures.Store(m.root, cause)
	// lacksLabel avoids a second timeout on a hung disk.
	if f.checkSuperseded(m.root) == nil && (f.lacksLabel(m.root) || f.checkOwner(m.root) == nil) {
		_ = f.base.Remove(f.base.PathJoin(m.root, labelName)) // the newer labels supersede it anyway
	}
	_ = m.lock.Close()
}

func (f *FS) checkOwner(root string) error {
	if f.checkRoot == nil {
		return nil
	}
	return f.checkRoot(root)
}

func (f *FS) getMembers() []*member { return *f.members.Load() }

// dropMember removes failed from the mirror. It returns cause if that is the last member.
func (f *FS) dropMember(failed *member, cause error) error {
	f.labelMutex.Lock()
	defer f.labelMutex.Unlock()
	members := f.getMembers()
	if !slices.Contains(members, failed) {
		return nil
	}
	// A directory that was emptied accepts some operations, but must not be labelled as complete.
	remaining := slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m == failed || f.verifyLabel(m) != nil })
	if len(remaining) == 0 {
		return cause
	}
	for _, m := range members {
		if !slices.Contains(remaining, m) {
			defer f.releaseMember(m, cause)
		}
	}
	return f.setMembers(remaining)
}

// GetMemberCount returns the number of disks that hold every file.
func (f *FS) GetMemberCount() int { return len(f.getMembers()) }

// CheckMembers drops members whose directory has vanished or was replaced, which writes to open
// files do not reveal. It fails if no member is left.
func (f *FS) CheckMembers() error {
	for _, m := range f.getMembers() {
		if err := f.checkSuperseded(m.root); err != nil {
			return err
		}
		if err := f.checkMember(m); err != nil {
			if err = f.dropMember(m, err); err != nil {
				return fmt.Errorf("the last metadata disk failed: %w", err)
			}
		}
	}
	return nil
}

func (f *FS) checkMember(m *member) error {
	f.labelMutex.Lock()
	defer f.labelMutex.Unlock()
	err := f.verifyLabel(m)
	// Corruption, unlike a missing or different label, does not indicate a replaced directory.
	if errors.Is(err, errCorruptLabel) && slices.Equal(f.getMembers(), []*member{m}) {
		f.logger.Warn("rewriting the corrupt label of the last metadata disk", "directory", m.root)
		return f.writeLabel(m.root)
	}
	return err
}

// verifyLabel requires labelMutex.
func (f *FS) verifyLabel(m *member) error {
	actual, err := f.readLabel(m.root)
	if err == nil && actual != f.label {
		return fmt.Errorf("%q has label %+v, expected %+v", m.root, actual, f.label)
	}
	return err
}

// renewStamp rewrites labels that are older than maxAge.
func (f *FS) renewStamp(maxAge time.Duration) error {
	f.labelMutex.Lock()
	defer f.labelMutex.Unlock()
	members, now := f.getMembers(), time.Now().UnixNano()
	if len(members) == 1 || f.isProvisional.Load() || time.Duration(now-f.label.Stamp).Abs() < maxAge {
		return nil
	}
	f.label.Stamp = max(f.label.Stamp+1, now)
	for i, m := range members {
		// A directory without its label was replaced, and must not be labelled as complete.
		_, err := f.readLabel(m.root)
		if err == nil {
			err = f.writeLabel(m.root)
		}
		if err != nil {
			return f.setMembersExcept(members, i, err)
		}
	}
	return nil
}

// Close releases the directories.
func (f *FS) Close() error {
	err := f.renewStamp(0)
	for _, m := range f.getMembers() {
		err = errors.Join(err, m.lock.Close())
	}
	return err
}
