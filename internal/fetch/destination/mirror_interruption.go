package destination

import (
	"errors"
	"io/fs"
	"os"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/fetch/mirrorstate"
)

// A run can end between a change of an entry and its record. This file has what the next run needs to attribute that change.

// recordIntent makes a later entry with the content of f the mirror's own. It precedes the step that gives f its final name as
// closely as the cost of a sync permits, since that entry could be the reader's if the step does not follow.
func (f *File) recordIntent() {
	if m := f.tree.Mirror; m != nil {
		m.openIntentCount.Add(1)
		f.hasIntent = true
		m.state.SetRecord(&pb.MirrorRecord{
			Path: []byte(f.path), Version: f.known.GetVersion(), IsOwn: f.known.GetIsOwn(), Stamp: f.known.GetStamp(),
			Pending: f.getRecordedVersion(),
		})
	}
}

// recordSymlinkIntent ends Prepare, so that the symbolic links of a job share one sync.
func (f *File) recordSymlinkIntent() {
	if !f.IsPresent && f.version.GetType() == pb.EntryType_ENTRY_TYPE_SYMLINK {
		f.recordIntent()
	}
}

// syncIntent returns once the record of recordIntent is on the disk.
func (f *File) syncIntent() error {
	if f.tree.Mirror == nil {
		return nil
	}
	return f.tree.Mirror.state.SyncRecord(f.path)
}

// dropUnfulfilledIntents ends each intent whose path lacks an entry of its type and size. No file may be in progress.
func (m *Mirror) dropUnfulfilledIntents() error {
	m.state.BeginListing()
	return m.state.ScanUnlisted(func(record *pb.MirrorRecord) error {
		if record.Pending == nil || string(record.Path) == mirrorDirectoryName {
			return nil
		}
		err := m.withEntry(string(record.Path), func(_ *openDirectory, info fs.FileInfo) error {
			if !matchesTypeAndSize(record.Pending, info) {
				return fs.ErrNotExist
			}
			return nil
		})
		if errors.Is(err, fs.ErrNotExist) {
			record.Pending = nil
			m.state.SetRecord(record)
		}
		return nil
	})
}

// dropIntentsOfKilledMirror precedes a plain fetch into top, whose files must not count as those of a mirror there. It ignores
// errors: a mirror that runs drops its own intents, and a state that cannot be opened owns nothing for this user.
func dropIntentsOfKilledMirror(top *openDirectory, progress *watchdog.Clock) {
	if _, err := top.root.Lstat(mirrorDirectoryName + "/" + mirrorstate.LogName); err != nil {
		return
	}
	if m, err := openMirror(top, mirrorstate.AnySource, false, progress); err == nil {
		_ = errors.Join(m.dropUnfulfilledIntents(), m.closeState())
	}
}

// attributeMarkerName exists in the state directory while files may have a mode or mtime that a run has set but not recorded.
const attributeMarkerName = "changing-attributes"

// createAttributeMarker precedes the first change of an existing file's attributes.
func (m *Mirror) createAttributeMarker() error {
	file, err := m.directory.root.OpenFile(attributeMarkerName, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	m.removesAttributeMarker.Store(!m.hasUnrecordedAttributes)
	return errors.Join(file.Close(), syncDescriptor(m.directory.handle, true))
}

// beginAttributeChange precedes each change of an existing file's attributes.
func (f *File) beginAttributeChange() error {
	if f.tree.Mirror == nil {
		return nil
	}
	f.tree.Mirror.openAttributeChangeCount.Add(1)
	f.changesAttributes = true
	return f.tree.Mirror.markAttributeChanges()
}

// endChanges follows the record of f.
func (f *File) endChanges() {
	if f.hasIntent {
		f.tree.Mirror.openIntentCount.Add(-1)
	}
	if f.changesAttributes {
		f.tree.Mirror.openAttributeChangeCount.Add(-1)
	}
}

// syncMarkerName exists in the state directory while recorded entries, which the next run skips, need a final sync.
const syncMarkerName = "needs-sync"

// createSyncMarker needs no sync, since a restart of the machine ends that need. Without the marker, the run still syncs.
func (m *Mirror) createSyncMarker() {
	if m != nil {
		_ = m.directory.root.WriteFile(syncMarkerName, nil, 0o600)
	}
}

func (m *Mirror) hasSyncMarker() bool {
	if m == nil {
		return false
	}
	_, err := m.directory.root.Lstat(syncMarkerName)
	return !errors.Is(err, fs.ErrNotExist)
}

func (m *Mirror) removeSyncMarker() {
	if m != nil {
		_ = m.directory.root.Remove(syncMarkerName) // A marker that remains only makes the next run sync.
	}
}

// closeState also drops what a run needs only for the case that it is killed.
func (m *Mirror) closeState() (err error) {
	if m == nil {
		return nil
	}
	if m.openIntentCount.Load() > 0 {
		err = m.dropUnfulfilledIntents()
	}
	if err = errors.Join(err, m.state.Close()); err == nil && m.removesAttributeMarker.Load() && m.openAttributeChangeCount.Load() == 0 {
		_ = m.directory.root.Remove(attributeMarkerName) // A marker that remains only makes the next run correct attributes.
	}
	m.releaseDirectory()
	return err
}
