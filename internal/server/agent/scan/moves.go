package scan

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

// The directory to which a collection has moved may be an incomplete copy. An entry that no scan has found in it is
// therefore deleted only with Job.ConfirmDeletions.

var errAbsentAfterMove = errcode.New(errcode.Other, "the directory to which the collection has moved lacks this path: "+
	"nothing was deleted from the index; copy it there, or publish with --confirm-deletions")

// withholdDeletion reports whether old, the record of a path that is absent, must stay. It then names the outermost
// absent directory, or path, as a failure.
func (s *scanner) withholdDeletion(path string, old *statcache.Record) bool {
	if !s.isMovePending || s.ConfirmDeletions || old.IsExamined() {
		return false
	}
	for parent, _ := dataset.SplitPath(path); parent != "" && s.isDirectoryAbsent(parent); parent, _ = dataset.SplitPath(path) {
		path = parent
	}
	s.reportDirectory(path, errAbsentAfterMove)
	return true
}

// hasWithheldDescendant reports whether withholdDeletion keeps a record beneath the empty directory at path, which the
// index must then not call empty.
func (s *scanner) hasWithheldDescendant(path string) bool {
	if !s.isMovePending || s.ConfirmDeletions {
		return false
	}
	for cached, err := range s.snapshot.ListRecords(dataset.JoinPath(path, "")) {
		if err != nil || !cached.IsExamined() && !s.Filter.CoversEntry(cached.Path, cached.Type.IsDirectory()) {
			return true
		}
	}
	return false
}

// finishMove follows a command's scan of the whole tree that had no failure.
func finishMove(ctx context.Context, job Job) error {
	if isPending, err := job.Cache.IsMovePending(); !isPending {
		return err
	}
	if err := job.Commit(ctx); err != nil {
		return err
	}
	return job.Cache.FinishMove()
}
