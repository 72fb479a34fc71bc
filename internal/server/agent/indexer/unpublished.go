package indexer

import (
	"context"
	"math"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// hasUnpublishedFiles implements scan.Job.HasUnpublishedFiles. A scan that accepts the root indexes it.
func (u *Updater) hasUnpublishedFiles(ctx context.Context) (bool, error) {
	isIndexed, err := u.hasEntry(ctx, &pb.ListRequest{Name: u.Name, IncludeParentDirectories: true},
		func(entry *pb.Entry) bool { return !entry.IsArchiveOnly })
	if err != nil || isIndexed {
		return false, err
	}
	return u.hasEntry(ctx, &pb.ListRequest{Name: u.Name, AtNs: math.MaxInt64},
		func(entry *pb.Entry) bool {
			return !entry.File.GetType().IsDirectory() && !entry.IsArchived && entry.Failure == nil
		})
}

func (u *Updater) hasEntry(ctx context.Context, query *pb.ListRequest, isMatch func(*pb.Entry) bool) (bool, error) {
	for entry, err := range u.registry.ListEntries(ctx, query) {
		if errcode.Get(err) == errcode.NotFound {
			break
		} else if err != nil || isMatch(entry) {
			return err == nil, err
		}
		u.WorkCount.Add(1)
	}
	return false, nil
}
