package indexer

import (
	"context"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
)

// archiveListTimeout bounds the time without progress of ListArchivedNodes, whose failure ends a command.
const archiveListTimeout = time.Minute

// ListArchivedNodes may pass a node to visit more than once. A core of an earlier release counts as having no archive.
func (u *Updater) ListArchivedNodes(ctx context.Context, request *pb.ArchivedNodesRequest, visit func(*pb.ArchivedNode)) (hasArchive bool, _ error) {
	open := func(ctx context.Context) (pb.Archives_ListArchivedNodesClient, error) {
		return pb.NewArchivesClient(u.registry.Runtime.Core).ListArchivedNodes(ctx, request)
	}
	err := watchdog.ReadStream(ctx, archiveListTimeout, open, func(progress *pb.ArchivedNodesProgress) error {
		hasArchive = true
		for _, node := range progress.Nodes {
			visit(node)
		}
		u.WorkCount.Add(1)
		return nil
	})
	if errcode.IsUnimplemented(err) {
		return false, nil
	}
	return hasArchive, err
}
