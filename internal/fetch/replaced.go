package fetch

import (
	"bytes"
	"errors"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

var (
	// ErrReplacedEntry is the warning for an entry with IsReplaced that is read.
	ErrReplacedEntry = errors.New("this is its archived version: its original was overwritten before its deletion, so only " +
		"the readers of snapshots get it, until its owner fetches it into the published directory")
	errReplacedRestore = errcode.New(errcode.Conflict, "not fetched: it is archived, but its original was overwritten before its "+
		"deletion, and a restore would share the earlier content again; fetch it by name or with --snapshot 0, or release it with "+
		"unprotect --archived")
)

// checkReplacedEntry reports an entry with IsReplaced, and whether it is fetched. The owner must name it, because the output
// directory may be published, and the replacement may have been a redaction.
func (d *directoryFetch) checkReplacedEntry(entry *pb.Entry, collection *pb.Collection) bool {
	switch isOwner := len(collection.GetRoot()) > 0; {
	case !entry.IsReplaced:
	case isOwner && !d.request.Mirror && !bytes.Equal(entry.Path, d.query.GetPath()):
		d.reportPathFailure(entry.Path, errReplacedRestore)
		return false
	case d.request.ReportWarning != nil:
		d.request.ReportWarning(entry.Path, ErrReplacedEntry)
	}
	return true
}
