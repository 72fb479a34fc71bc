package snapshots

import (
	"errors"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/index"
)

// checkCandidates discards the request's candidates unless only they can differ from the tree. A file or link that replaces a
// directory hides the archived versions beneath it, and its removal reveals them, although the scan changes none of those paths.
func (d *scanDiff) checkCandidates() error {
	if d.request.Candidates == nil {
		return nil
	}
	page, err := d.openPage()
	if err != nil {
		return err
	}
	for _, path := range d.request.Candidates.Paths {
		var hasChanged bool
		if hasChanged, err = page.hasChangedKind(path); hasChanged || err != nil {
			d.request.Candidates = nil
			break
		}
	}
	return errors.Join(err, page.closeCursors())
}

// hasChangedKind reports whether path is a directory in one of the index and the tree, and a file or link in the other.
func (p *diffPage) hasChangedKind(path []byte) (bool, error) {
	previous, _, err := p.findPreviousEntry(path)
	packed := p.findIndexedVersion(path)
	if err != nil || packed == nil || previous.IsDeletion() {
		return false, err
	}
	var current, saved pb.FileVersion
	err = errors.Join(index.DecodeVersion(packed, &current), index.DecodeVersion(previous.GetPackedVersion(), &saved))
	return current.Type.IsDirectory() != saved.Type.IsDirectory(), err
}
