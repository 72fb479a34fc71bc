package destination

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// A fetch may restore an archived directory into its collection's root. The agent then indexes the unfinished directory, whose
// attributes hide the archived ones from a repetition of that fetch. So such a directory has a marker with them until it is finished.
// The marker is in the parent directory, where it can precede the creation and outlast the last change of the attributes.
// The index shows the unfinished directory until the next scan, so a fetch also keeps the attributes of one with its archived mtime.

const (
	// markerFormat has the mode, and the mtime in nanoseconds.
	markerFormat = "%o %d\n"
	// markerTimeTolerance covers the coarsest timestamps.
	markerTimeTolerance = 5 * time.Second
)

// MarkArchived states that only an archive has d. It must precede the entries beneath d.
func (d *Directory) MarkArchived() { d.isArchived = true }

// SetArchivedMtime takes pb.Entry.archived_mtime_ns, which may be nil. It must precede the entries beneath d.
func (d *Directory) SetArchivedMtime(mtimeNanos *int64) { d.archivedMtimeNanos = mtimeNanos }

// getMarkerName returns the name of a partial file of d, so that scans skip it.
func (d *Directory) getMarkerName() string {
	return formatTemporaryName(xxhash.Sum64String(path.Base(d.path)), 0, partialSuffix)
}

// writeMarker precedes the creation of d in parent. It does nothing if d exists.
func (d *Directory) writeMarker(parent *openDirectory) error {
	if _, err := parent.root.Lstat(path.Base(d.path)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := d.removeMarker(parent); err != nil {
		return err
	}
	file, err := parent.root.OpenFile(d.getMarkerName(), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return ignoreError(err, fs.ErrExist)
	}
	_, err = fmt.Fprintf(file, markerFormat, d.version.GetMode(), d.version.GetMtimeNs())
	if closeErr := file.Close(); err == nil {
		return closeErr
	}
	return err
}

// restoreState is what an earlier or concurrent restore has left of a directory.
type restoreState struct {
	// version has the directory's final attributes.
	version   *pb.FileVersion
	hasMarker bool
}

// inspectRestore precedes the first change of d, which exists in parent. Another fetch removes the marker only after it has set the
// attributes, so either of them is found.
func (d *Directory) inspectRestore(parent *openDirectory) (*restoreState, error) {
	state := &restoreState{version: d.version}
	if d.version == nil || d.isNew && !d.isArchived {
		return state, nil
	}
	file, err := parent.openName(d.getMarkerName(), os.O_RDONLY)
	if err != nil { // It has none, or another user's.
		if d.archivedMtimeNanos == nil || d.isCopy() {
			return state, nil
		}
		info, err := parent.root.Lstat(path.Base(d.path))
		// The directory has regained its archived mtime since the scan that the listing shows.
		if err == nil && info.ModTime().UnixNano() == *d.archivedMtimeNanos && getCtimeNanos(info) >= d.version.MtimeNs {
			state.version = d.getRestoredVersion(uint32(info.Mode().Perm()), *d.archivedMtimeNanos)
		}
		return state, err
	}
	defer file.Close()
	state.hasMarker = true
	var mode uint32
	var mtimeNanos int64
	_, scanErr := fmt.Fscanf(file, markerFormat, &mode, &mtimeNanos) // A crash may have left it empty.
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if scanErr == nil && !d.isArchived && d.version.MtimeNs >= info.ModTime().Add(-markerTimeTolerance).UnixNano() {
		state.version = d.getRestoredVersion(mode, mtimeNanos)
	}
	return state, nil
}

// getRestoredVersion returns d.version, which shows the unfinished directory, with mode and mtimeNanos. It keeps a mode that the owner
// has changed since the directory's creation.
func (d *Directory) getRestoredVersion(mode uint32, mtimeNanos int64) *pb.FileVersion {
	restored := proto.CloneOf(d.version)
	restored.MtimeNs = mtimeNanos
	if addOwnerBits(fs.FileMode(mode)).Perm() == fs.FileMode(d.version.Mode).Perm() {
		restored.Mode = mode
	}
	return restored
}

func (d *Directory) removeMarker(parent *openDirectory) error {
	return ignoreError(parent.root.Remove(d.getMarkerName()), fs.ErrNotExist)
}
