package archives

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/archived"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/index"
)

// ListArchivedNodes implements pb.ArchivesServer. Each protect of a subtree calls it, so a collection without an archive
// gets its answer from the local replica, at which the protect has just staged its entries.
func (s *Service) ListArchivedNodes(request *pb.ArchivedNodesRequest, stream grpc.ServerStreamingServer[pb.ArchivedNodesProgress]) error {
	ctx := stream.Context()
	publisher, err := s.callers.RequireUnconfirmedPublisher(ctx)
	for _, path := range slices.Concat(request.Paths, request.LinkScopes) {
		err = cmp.Or(err, names.ValidatePrefix(path))
	}
	if err != nil {
		return err
	}
	collection, err := s.callers.RequireCollection(ctx, publisher, request.CollectionId)
	if err != nil {
		return err
	}
	durability, shardID := s.replica.GetReader(raftgroup.Durability), raftgroup.GetIndexID(collection.Shard)
	if hasArchive, err := keyspace.HasKeyWithPrefix(durability, keyspace.EncodeKey(keyspace.PrefixArchive, collection.Id)); !hasArchive {
		return err
	}
	if err := s.replica.WaitLinearizable(ctx, raftgroup.Access, raftgroup.Durability, shardID); err != nil {
		return err
	}
	if collection, err = s.callers.RequireCollection(ctx, publisher, request.CollectionId); err != nil {
		return err
	}
	lister := &nodeLister{shard: s.replica.GetReader(shardID), send: stream.Send, page: &pb.ArchivedNodesProgress{}}
	if lister.current, err = archived.NewCursor(lister.shard, s.replica.GetReader(raftgroup.Durability), collection); err != nil {
		return err
	}
	err = lister.listNodes(request)
	if err = errors.Join(err, lister.current.Close()); err != nil {
		return err
	}
	return stream.Send(lister.page)
}

// nodeLister is the state of one call of ListArchivedNodes.
type nodeLister struct {
	shard   kv.Reader
	current *archived.Cursor
	send    func(*pb.ArchivedNodesProgress) error
	page    *pb.ArchivedNodesProgress
	// visitedCount and pageBytes bound the page.
	visitedCount, pageBytes int
}

func (l *nodeLister) listNodes(request *pb.ArchivedNodesRequest) error {
	for _, path := range request.Paths {
		hash, err := l.current.FindHash(path)
		if hash != nil && err == nil {
			err = l.visitEntry(false)
		}
		if err != nil {
			return err
		}
	}
	for _, scope := range request.LinkScopes {
		for range l.current.WalkRecordedPaths(scope) {
			if err := l.visitEntry(true); err != nil {
				return err
			}
		}
	}
	return nil
}

// visitEntry adds the entry at l.current to the page if it has no original.
func (l *nodeLister) visitEntry(selectsOnlyLinks bool) error {
	file, err := l.current.GetFile()
	isLink := file.GetType() == pb.EntryType_ENTRY_TYPE_SYMLINK
	if err == nil && l.current.IsArchiveOnly() && (isLink || !selectsOnlyLinks) {
		node := &pb.ArchivedNode{Path: bytes.Clone(file.Path), Type: file.Type}
		if isLink {
			node.Target, err = index.GetLinkTarget(l.shard, file.CollectionId, file.Hash)
		}
		l.page.Nodes, l.pageBytes = append(l.page.Nodes, node), l.pageBytes+len(node.Path)+len(node.Target.GetText())
	}
	if l.visitedCount++; err != nil || l.visitedCount < local.MaxPagePathCount && l.pageBytes < maxPagePathBytes {
		return err
	}
	page := l.page
	l.page, l.visitedCount, l.pageBytes = &pb.ArchivedNodesProgress{}, 0, 0
	return l.send(page)
}
