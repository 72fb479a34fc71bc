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
)

// A fetch may restore an archived directory into its collection's root. The agent then indexes the unfinished directory, whose
// attributes hide the archived ones from a repetition of that fetch. So such a directory has a marker with them until it is finished.
// The marker is in the parent directory, where it can precede the creation and outlast the last change of the attributes.

const (
	// markerFormat has the mode, and the mtime in nanoseconds.
	markerFormat = "%o %d\n"
	// markerTimeTolerance covers the coarsest timestamps.
	markerTimeTolerance = 5 * time.Second
)

// MarkArchived states that only an archive has d. It must precede the entries beneath d.
func (d *Directory) MarkArchived() { d.isArchived = true }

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

// loadMarker reports whether d has a marker. If the listing shows the unfinished directory, the marker's attributes
// replace those of d.version, except for a mode that the owner has changed since.
func (d *Directory) loadMarker() (hasMarker bool, _ error) {
	if d.parent == nil || d.version == nil || d.isNew && !d.isArchived {
		return false, nil
	}
	var file *os.File
	err := d.parent.withOpen(openReadOnly, func(parent *openDirectory) (err error) {
		file, err = parent.openName(d.getMarkerName(), os.O_RDONLY)
		return err
	})
	if err != nil {
		return false, nil //nolint:nilerr // It has none, or another user's.
	}
	defer file.Close()
	archived := proto.CloneOf(d.version)
	_, scanErr := fmt.Fscanf(file, markerFormat, &archived.Mode, &archived.MtimeNs) // A crash may have left it empty.
	info, err := file.Stat()
	if err != nil {
		return false, err
	}
	if scanErr == nil && !d.isArchived && d.version.MtimeNs >= info.ModTime().Add(-markerTimeTolerance).UnixNano() {
		if addOwnerBits(fs.FileMode(archived.Mode)).Perm() != fs.FileMode(d.version.Mode).Perm() {
			archived.Mode = d.version.Mode
		}
		d.version = archived
	}
	return true, nil
}

func (d *Directory) removeMarker(parent *openDirectory) error {
	return ignoreError(parent.root.Remove(d.getMarkerName()), fs.ErrNotExist)
}
