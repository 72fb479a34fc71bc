package destination

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/fetch/mirrorstate"
	"github.com/fedstore/fedstore/internal/format/content"
)

const mirrorDirectoryName = names.MirrorDirectoryName

// Mirror knows which entries of an output directory the earlier runs of `fetch --mirror` wrote. An entry is its own
// while it has the content that was written. A nil Mirror owns nothing.
type Mirror struct {
	// isKept has the paths of KeepSubtrees.
	isKept map[string]bool
	// replacedFingerprints is that of KeepReplacedVersions, in ascending order.
	replacedFingerprints []uint64
	// hasKeptReplacedVersion is set once RemoveUnlisted has kept one of them.
	hasKeptReplacedVersion bool

	state *mirrorstate.State
	// top is nil if a read-only Mirror has no output directory.
	top *openDirectory
	// directory holds the state, and may be nil like top.
	directory *openDirectory
	// unlock is nil for a read-only Mirror.
	unlock       func()
	progress     *watchdog.Clock
	deletedCount atomic.Uint64
	// These count the changes that no record has followed yet.
	openIntentCount, openAttributeChangeCount atomic.Int64
	// hasUnrecordedAttributes is set if an earlier run has left the attribute marker.
	hasUnrecordedAttributes bool
	markAttributeChanges    func() error
	removesAttributeMarker  atomic.Bool
}

func openMirror(top *openDirectory, source mirrorstate.Source, isReadOnly bool, progress *watchdog.Clock) (_ *Mirror, err error) {
	m := &Mirror{top: top, progress: progress}
	m.markAttributeChanges = sync.OnceValue(m.createAttributeMarker)
	if !isReadOnly {
		err = ignoreError(top.root.Mkdir(mirrorDirectoryName, 0o700), fs.ErrExist)
	}
	var stateRoot *os.Root
	if err == nil && top != nil {
		if m.directory, err = top.openDescendant(mirrorDirectoryName); err == nil {
			stateRoot = m.directory.root
		} else if isReadOnly {
			err = ignoreError(err, fs.ErrNotExist)
		}
	}
	if err == nil && !isReadOnly {
		m.unlock, err = lockMirror(m.directory)
		_, markerErr := stateRoot.Lstat(attributeMarkerName)
		m.hasUnrecordedAttributes = markerErr == nil
	}
	if err == nil {
		m.state, err = mirrorstate.Open(stateRoot, source, isReadOnly)
	}
	if err != nil {
		m.releaseDirectory()
		return nil, fmt.Errorf("%s: %w", mirrorDirectoryName, err)
	}
	return m, nil
}

// CheckSource returns errcode.Invalid unless m was opened for source.
func (m *Mirror) CheckSource(source mirrorstate.Source) error { return m.state.CheckSource(source) }

func (m *Mirror) releaseDirectory() {
	if m.unlock != nil {
		m.unlock()
	}
	if m.directory != nil {
		m.directory.closeDirectory()
	}
}

// openDescendant opens the directory at directoryPath beneath d, which is "." for d itself. A path through a link or
// a file does not exist.
func (d *openDirectory) openDescendant(directoryPath string) (*openDirectory, error) {
	name, rest, hasRest := strings.Cut(directoryPath, "/")
	info, err := d.root.Lstat(name)
	if err == nil && !info.IsDir() {
		err = fmt.Errorf("%q is %s: %w", name, describeType(info), fs.ErrNotExist)
	}
	if err != nil {
		return nil, err
	}
	child, err := d.openChild(info)
	if err != nil || !hasRest {
		return child, err
	}
	defer child.closeDirectory()
	return child.openDescendant(rest)
}

// withEntry calls use with the directory that holds entryPath, and with that entry.
func (m *Mirror) withEntry(entryPath string, use func(parent *openDirectory, info fs.FileInfo) error) error {
	if m.top == nil {
		return fs.ErrNotExist
	}
	parent, err := m.top.openDescendant(path.Dir(entryPath))
	if err != nil {
		return err
	}
	defer parent.closeDirectory()
	info, err := parent.root.Lstat(path.Base(entryPath))
	if err != nil {
		return err
	}
	return use(parent, info)
}

// OpenFile opens the regular file at entryPath for reading. Nothing has verified its content.
func (m *Mirror) OpenFile(entryPath string) (file *os.File, err error) {
	err = m.withEntry(entryPath, func(parent *openDirectory, info fs.FileInfo) (err error) {
		if !info.Mode().IsRegular() {
			return fs.ErrNotExist
		}
		file, err = parent.openRegular(info, os.O_RDONLY)
		return err
	})
	return file, err
}

// FindContent returns a path that may hold the content of version, or "".
func (m *Mirror) FindContent(version *pb.FileVersion) string {
	if m == nil || version.GetType() != pb.EntryType_ENTRY_TYPE_FILE {
		return ""
	}
	return m.state.FindPath(version.GetHash())
}

// MarkListed records that the source has entryPath, and refuses the path of the state.
func (m *Mirror) MarkListed(entryPath []byte) error {
	if m == nil {
		return nil
	}
	if name, _, _ := bytes.Cut(entryPath, []byte("/")); bytes.EqualFold(name, []byte(mirrorDirectoryName)) {
		return errcode.New(errcode.Conflict, "a mirror keeps its state in %s; exclude that from the collection", mirrorDirectoryName)
	}
	m.state.MarkListed(entryPath)
	return nil
}

// Sync precedes the writes of the symbolic links that have been prepared, so that the next run knows them after a crash.
func (m *Mirror) Sync() error {
	if m == nil {
		return nil
	}
	return m.state.Sync()
}

func (m *Mirror) ownsDirectory(directoryPath string) bool {
	if m == nil {
		return false
	}
	record := m.state.GetRecord(directoryPath)
	return record.GetIsOwn() && IsDirectory(record.Version)
}

func (m *Mirror) recordDirectory(directoryPath string, isCreated bool) {
	if m != nil && (isCreated || !IsDirectory(m.state.GetRecord(directoryPath).GetVersion())) {
		version := &pb.FileVersion{Type: pb.EntryType_ENTRY_TYPE_DIRECTORY}
		m.state.SetRecord(&pb.MirrorRecord{Path: []byte(directoryPath), Version: version, IsOwn: isCreated})
	}
}

// claimListedDirectory records that m will create directoryPath, if that is absent and has no record. The records of a
// listing then share one sync.
func (m *Mirror) claimListedDirectory(directoryPath string) {
	if m == nil || m.state.GetRecord(directoryPath) != nil {
		return
	}
	if err := m.withEntry(directoryPath, func(*openDirectory, fs.FileInfo) error { return nil }); errors.Is(err, fs.ErrNotExist) {
		m.recordDirectory(directoryPath, true)
	}
}

// claimDirectory precedes the creation of directoryPath in parent, so that the next run knows it after a crash.
func (m *Mirror) claimDirectory(parent *openDirectory, directoryPath string) error {
	if m == nil {
		return nil
	}
	if _, err := parent.root.Lstat(path.Base(directoryPath)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if !m.ownsDirectory(directoryPath) {
		m.recordDirectory(directoryPath, true)
	}
	return m.state.SyncRecord(directoryPath)
}

func hasEqualContent(a, b *pb.FileVersion) bool {
	return a != nil && a.Type == b.Type && a.Size == b.Size && bytes.Equal(a.Hash, b.Hash)
}

func matchesTypeAndSize(version *pb.FileVersion, info fs.FileInfo) bool {
	isFile := version.GetType() == pb.EntryType_ENTRY_TYPE_FILE && info.Mode().IsRegular() && uint64(info.Size()) == version.GetSize()
	return version != nil && (isFile || version.Type == pb.EntryType_ENTRY_TYPE_SYMLINK && info.Mode().Type() == fs.ModeSymlink)
}

// identifyEntry returns a record of what the entry of parent with info holds, or nil if that is no version that its
// record names. The result has a stamp only if it did not take a read.
func (m *Mirror) identifyEntry(ctx context.Context, parent *openDirectory, entryPath string, info fs.FileInfo) (*pb.MirrorRecord, error) {
	record := m.state.GetRecord(entryPath)
	if hasStamp(record, info) {
		return record, nil
	}
	return m.identifyContent(ctx, parent, record, info)
}

func hasStamp(record *pb.MirrorRecord, info fs.FileInfo) bool {
	return record.GetStamp() != 0 && record.Stamp == getStamp(info)
}

// identifyContent is identifyEntry without the stamp. record may be nil.
func (m *Mirror) identifyContent(ctx context.Context, parent *openDirectory, record *pb.MirrorRecord, info fs.FileInfo) (*pb.MirrorRecord, error) {
	if !matchesTypeAndSize(record.GetPending(), info) && (!record.GetIsOwn() || !matchesTypeAndSize(record.Version, info)) {
		return nil, nil
	}
	hash, err := parent.hashEntry(ctx, info, m.progress)
	for _, version := range []*pb.FileVersion{record.Pending, record.Version} {
		if err == nil && matchesTypeAndSize(version, info) && bytes.Equal(version.Hash, hash[:]) {
			return &pb.MirrorRecord{Path: record.Path, Version: version, IsOwn: record.IsOwn || version == record.Pending}, nil
		}
	}
	return nil, err
}

// hashEntry returns the hash of the file or symbolic link of d with info.
func (d *openDirectory) hashEntry(ctx context.Context, info fs.FileInfo, progress *watchdog.Clock) (content.Hash, error) {
	if info.Mode().Type() == fs.ModeSymlink {
		target, err := d.root.Readlink(info.Name())
		return content.Sum([]byte(target)), err
	}
	file, err := d.openRegular(info, os.O_RDONLY)
	if err != nil {
		return content.Hash{}, err
	}
	defer file.Close()
	return content.HashFile(ctx, file, uint64(info.Size()), content.HashOptions{ReportProgress: func(int) { progress.ReportProgress() }})
}

// ownsEntry reports whether the mirror may remove or replace the entry of parent with info, or an empty directory there. It
// reads the content, since a write through a mapping, or on exFAT, can leave the stamp unchanged.
func (m *Mirror) ownsEntry(ctx context.Context, parent *openDirectory, entryPath string, info fs.FileInfo) (bool, error) {
	if info.IsDir() {
		return m.ownsDirectory(entryPath), nil
	}
	record := m.state.GetRecord(entryPath)
	known, err := m.identifyContent(ctx, parent, record, info)
	if errors.Is(err, fs.ErrPermission) && hasStamp(record, info) {
		known, err = record, nil // The reader cannot map it either.
	}
	return known.GetIsOwn() && parent.isUnchanged(info), err
}

// isUnchanged reports whether the entry of d still has info.
func (d *openDirectory) isUnchanged(info fs.FileInfo) bool {
	current, err := d.root.Lstat(info.Name())
	return err == nil && getStamp(current) == getStamp(info) && current.Size() == info.Size() && current.ModTime().Equal(info.ModTime())
}

// mirroredFile is the part of a File that concerns a Mirror.
type mirroredFile struct {
	// known describes what Prepare found at the path, and is nil if the mirror does not know that.
	known *pb.MirrorRecord
	// existing is what Prepare found, if anything.
	existing fs.FileInfo
	// archivedMtimeNanos is that of the Request.
	archivedMtimeNanos *int64
	// hasIntent and changesAttributes are set if the Mirror counts such a change of the file as open.
	hasIntent, changesAttributes bool
}

// inspectMirrored reports whether the mirror's record decides what becomes of the existing entry with info.
func (f *File) inspectMirrored(ctx context.Context, parent *openDirectory, info fs.FileInfo) (isDecided bool, err error) {
	f.existing = info
	if f.known, err = f.tree.Mirror.identifyEntry(ctx, parent, f.path, info); err != nil && (!f.tree.options.Overwrite || ctx.Err() != nil) {
		return true, err
	}
	if f.known.GetStamp() != 0 && hasEqualContent(f.known.Version, f.version) && (!f.correctsAttributes() || f.hasAttributes(info, f.getMode())) {
		f.IsPresent = true
		if f.hasChangedAttributes() || f.archivedMtimeNanos != nil && *f.archivedMtimeNanos != getArchivedMtime(f.known) {
			f.recordInMirror()
		}
		f.reportDurable(f)
		return true, nil
	}
	// A file system that folds case must not pass a file that the mirror will delete for its renamed self.
	err = f.parent.checkStoredName(parent, f.getName())
	return err != nil, err
}

// hasChangedAttributes reports whether the source has changed the mode or mtime of a file that the mirror owns, or the
// access that its root gives, or an interrupted run may have.
func (f *File) hasChangedAttributes() bool {
	return f.known.GetIsOwn() && (f.known.Version.Mode != f.getRecordedMode() || f.known.Version.MtimeNs != f.version.MtimeNs ||
		f.known.Stamp == 0 && f.tree.Mirror.hasUnrecordedAttributes)
}

// HasEarlierVersion reports whether f replaces a regular file, which may have some of its blocks.
func (f *File) HasEarlierVersion() bool {
	return f.replace && f.existing != nil && f.existing.Mode().IsRegular()
}

// getRecordedMode returns the indexed mode without the access that the source's root does not give.
func (f *File) getRecordedMode() uint32 { return f.version.Mode &^ uint32(f.parent.clearedChildBits) }

func (f *File) getRecordedVersion() *pb.FileVersion {
	v := f.version
	return &pb.FileVersion{Hash: v.Hash, Size: v.Size, Type: v.Type, Mode: f.getRecordedMode(), MtimeNs: v.MtimeNs}
}

// verifyReplaced follows the transfer of f. It hashes the file that only the mirror's ownership permits f to replace.
func (f *File) verifyReplaced(ctx context.Context, parent *openDirectory) error {
	if !f.known.GetIsOwn() || f.tree.options.Overwrite || f.known.Stamp == 0 { // Without a stamp, Prepare has hashed it.
		return nil
	}
	isOwn, err := f.tree.Mirror.ownsEntry(ctx, parent, f.path, f.existing)
	if isOwn || err != nil {
		return err
	}
	// The next attempt hashes the file before a transfer, and reports the conflict.
	f.tree.Mirror.state.SetRecord(&pb.MirrorRecord{Path: f.known.Path, Version: f.known.Version, IsOwn: true})
	return ErrContended
}

// checkReplaced precedes the replacement of a file that only the mirror's ownership permits.
func (f *File) checkReplaced(parent *openDirectory) error {
	if f.known.GetIsOwn() && !f.tree.options.Overwrite && !parent.isUnchanged(f.existing) {
		return ErrContended
	}
	return nil
}

// minStampAge exceeds the resolution of every file system's times.
const minStampAge = 3 * time.Second

// recordInMirror follows the verification of f under its final name.
func (f *File) recordInMirror() {
	record := &pb.MirrorRecord{Path: []byte(f.path), Version: f.getRecordedVersion(), IsOwn: !f.IsPresent || f.known.GetIsOwn()}
	record.ArchivedMtimeNs = f.archivedMtimeNanos
	_ = f.parent.withOpen(openReadOnly, func(parent *openDirectory) error {
		info, err := parent.root.Lstat(f.getName())
		if err != nil || !matchesTypeAndSize(f.version, info) {
			return err
		}
		// The stamp must not be that of a write since the verification, and a later write must change it.
		if f.IsPresent && getStamp(info) == getStamp(f.existing) && time.Since(info.ModTime()) > minStampAge ||
			(!f.IsPresent || f.correctsAttributes()) && info.ModTime().Equal(f.getModificationTime()) {
			record.Stamp = getStamp(info)
		}
		return nil
	})
	f.tree.Mirror.state.SetRecord(record)
	f.endChanges()
}

// CopyFromMirror is CopyFrom for a result of Mirror.FindContent.
func (f *File) CopyFromMirror(ctx context.Context, sourcePath string) error {
	source, err := f.tree.Mirror.OpenFile(sourcePath)
	if err != nil {
		return errors.Join(ErrNoSource, err)
	}
	return f.copyFile(ctx, source)
}

// ReuseBlock is WriteBlock for a block of the earlier version. Commit then verifies the whole file.
func (f *File) ReuseBlock(blockIndex uint64, data []byte) error {
	f.hasReusedBlocks = true
	return f.WriteBlock(blockIndex, data)
}
