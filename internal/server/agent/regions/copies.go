package regions

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/linktree"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

// scanCopies visits every version within path that has a copy, released and lost ones included.
func (p *Policy) scanCopies(ctx context.Context, path string, visit func(*pb.Entry)) error {
	query := &pb.ListRequest{Name: p.collection.Name, Path: []byte(path), IncludeVersions: true, IncludeLinkTargets: true}
	return p.service.registry.ScanEntries(ctx, p.service.registry.GetState(p.collection.Name), query, func(entry *pb.Entry) {
		if entry.Region != "" {
			visit(entry)
		}
	})
}

// loadSavedTree returns the index with the saved versions within path.
func (p *Policy) loadSavedTree(ctx context.Context, job scan.Job, path string) (*linktree.SavedTree, error) {
	tree := linktree.NewSavedTree(p.service.originals, p.collection, job)
	return tree, p.scanCopies(ctx, path, tree.AddEntry)
}

// HasCopy reports whether entry has a durable copy, or a released or unverified one that is not lost.
func HasCopy(entry *pb.Entry) bool {
	return entry.Durable || entry.IsUnverified || entry.DeleteAfterNs != 0 && !entry.IsCopyLost
}
