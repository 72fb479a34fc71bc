package fetch

import (
	"errors"
	"fmt"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

var errBaseEntry = errors.New("this file, and perhaps later ones, were saved without a snapshot, " +
	"so files that had been deleted may be among them")

var errUnstableEntry = errcode.New(errcode.Corrupt, "it is fetched, but unstable: it kept changing while it was saved, "+
	"so its content may mix several versions")

// CheckStable returns errcode.Corrupt if entry is unstable, and no origin can show that its file has had that content.
func CheckStable(entry *pb.Entry, source Source) error {
	if entry.GetIsUnstable() && (entry.Failure != nil || entry.Superseded || source == SourceDurable) {
		return errcode.New(errcode.Corrupt, "%q is unstable: it kept changing while it was saved, so its content may mix "+
			"several versions; only fetch writes it", entry.Path)
	}
	return nil
}

var errUnstableCopy = errcode.New(errcode.Corrupt, "its durable copy is unstable: the file kept changing while it was saved, "+
	"so the copy may mix several versions; only fetch writes it")

// excludeUnstableCopy leaves f only its origin if its copy is unstable, and returns f.
func (f *file) excludeUnstableCopy() *file {
	if f.entry.GetIsUnstable() && f.durableErr == nil {
		f.durableErr = errUnstableCopy
	}
	return f
}

// checkSnapshotEntry reports what the selected snapshot says about entry, and whether it can be fetched.
func (d *directoryFetch) checkSnapshotEntry(entry *pb.Entry) bool {
	switch {
	case CheckStable(entry, d.source) != nil, entry.IsUnstable && d.source != SourceOrigin:
		d.counters.FailedCount.Add(1)
		d.request.ReportFailure(entry.Path, errUnstableEntry)
	case entry.IsUnstable && d.request.ReportWarning != nil:
		d.request.ReportWarning(entry.Path, errUnstableEntry) // The origin may have had this content since.
	case entry.Failure != nil:
		d.reportPathFailure(entry.Path, errcode.FromFailure(entry.Failure))
		d.tree.AddFailedEntry(entry.Path, entry.File)
		return false
	}
	if query := d.request.Query; d.request.ReportWarning == nil || query.AtNs == 0 && query.SnapshotId == nil {
		return true
	}
	if entry.IsFromBase && !d.hasBaseEntry {
		d.hasBaseEntry = true
		d.request.ReportWarning(entry.Path, errBaseEntry)
	}
	if entry.DeleteAfterNs != 0 {
		d.request.ReportWarning(entry.Path, fmt.Errorf("its copy has been released, and is deleted after %s",
			time.Unix(0, entry.DeleteAfterNs).UTC().Format(time.RFC3339)))
	}
	return true
}
