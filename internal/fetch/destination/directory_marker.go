package destination

import (
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"
)

// A fetch may restore an archived directory into its collection's root. The agent then indexes the unfinished directory, whose
// attributes hide the archived ones from a repetition of that fetch. So such a directory has a marker with them until it is finished.

// markerName is that of a partial file of ".", so that scans skip it.
var markerName = formatTemporaryName(xxhash.Sum64String("."), 0, partialSuffix)

const (
	// markerFormat has the mode, and the mtime in nanoseconds.
	markerFormat = "%o %d\n"
	// markerTimeTolerance covers the coarsest timestamps, and the time between the creations of a directory and its marker.
	markerTimeTolerance = 5 * time.Second
)

// MarkArchived states that only an archive has d. It must precede the entries beneath d.
func (d *Directory) MarkArchived() { d.isArchived = true }

// writeMarker follows the creation of d.
func (d *Directory) writeMarker(open *openDirectory) error {
	file, err := open.root.OpenFile(markerName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return ignoreError(err, fs.ErrExist)
	}
	_, err = fmt.Fprintf(file, markerFormat, d.version.GetMode(), d.version.GetMtimeNs())
	if closeErr := file.Close(); err == nil {
		return closeErr
	}
	return err
}

// consumeMarker removes the marker of d, if it has one. If the listing shows the unfinished directory, the marker's attributes
// replace those of d.version, except for a mode that the owner has changed since.
func (d *Directory) consumeMarker(open *openDirectory) error {
	if d.version == nil || d.isNew && !d.isArchived {
		return nil
	}
	file, err := open.openName(markerName, os.O_RDONLY)
	if err != nil {
		return nil //nolint:nilerr // It has none, or another user's.
	}
	defer file.Close()
	archived := proto.CloneOf(d.version)
	_, scanErr := fmt.Fscanf(file, markerFormat, &archived.Mode, &archived.MtimeNs) // A crash may have left it empty.
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if scanErr == nil && !d.isArchived && d.version.MtimeNs >= info.ModTime().Add(-markerTimeTolerance).UnixNano() {
		if addOwnerBits(fs.FileMode(archived.Mode)).Perm() != fs.FileMode(d.version.Mode).Perm() {
			archived.Mode = d.version.Mode
		}
		d.version = archived
	}
	return ignoreError(open.root.Remove(markerName), fs.ErrNotExist)
}
