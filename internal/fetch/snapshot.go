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

// checkSnapshotEntry reports what the selected snapshot says about entry, and whether it can be fetched.
func (d *directoryFetch) checkSnapshotEntry(entry *pb.Entry) bool {
	if entry.Failure != nil {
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
