package collections

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/retry"
)

// ListEntries iterates linearizably over the entries at and beneath the name and path of query, in path order. It
// resumes an interrupted listing, at the same version of a project, until ctx ends. An error ends the sequence.
func (r *Registry) ListEntries(ctx context.Context, query *pb.ListRequest) iter.Seq2[*pb.Entry, error] {
	return func(yield func(*pb.Entry, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var lastPath []byte
		var listingVersion *pb.ListingVersion
		for failureCount := 0; ; failureCount++ {
			stream, err := r.BulkCatalog.List(ctx, &pb.ListRequest{
				Name: query.Name, Path: query.Path, IsForProtect: query.IsForProtect, IncludeVersions: query.IncludeVersions,
				IncludeParentDirectories: query.IncludeParentDirectories, MarksChainLinks: query.MarksChainLinks,
				IncludeLinkTargets: query.IncludeLinkTargets, AtNs: query.AtNs,

				Recursive: true, StartAfter: lastPath, Version: listingVersion,
				Consistency: &pb.Consistency{Linearizable: true},
			})
			for err == nil {
				var page *pb.ListPage
				page, err = stream.Recv()
				listingVersion = cmp.Or(listingVersion, page.GetVersion())
				for _, entry := range page.GetEntries() {
					lastPath, failureCount = entry.Path, 0
					if !yield(entry, nil) {
						return
					}
				}
			}
			if errors.Is(err, io.EOF) {
				return
			}
			if errcode.Get(err) != errcode.Unavailable || retry.Default.WaitBeforeRetry(ctx, failureCount) != nil {
				yield(nil, errcode.FromRPC(err))
				return
			}
		}
	}
}

// ScanEntries visits the result of query, which may be empty, and counts it as work of state.
func (r *Registry) ScanEntries(ctx context.Context, state *State, query *pb.ListRequest, visit func(*pb.Entry)) error {
	for entry, err := range r.ListEntries(ctx, query) {
		if errcode.Get(err) == errcode.NotFound {
			break
		} else if err != nil {
			return err
		}
		state.WorkCount.Add(1)
		visit(entry)
	}
	return nil
}
