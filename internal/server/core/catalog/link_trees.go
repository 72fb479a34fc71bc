package catalog

import (
	"bytes"
	"context"
	"errors"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/symlink"
	"github.com/fedstore/fedstore/internal/state/index"
)

// versionFinder returns the version that a tree has at path, or nil. A path with entries beneath it is a directory.
type versionFinder func(path []byte) (*pb.FileVersion, error)

// newVersionFinder reads the index, a project version or a snapshot. The cursor's Close reports a failed read.
func newVersionFinder(cursor versionCursor) versionFinder {
	return func(path []byte) (*pb.FileVersion, error) {
		for first := range names.WalkSubtree(cursor, path, nil) {
			if len(first) > len(path) {
				return &pb.FileVersion{Type: pb.EntryType_ENTRY_TYPE_DIRECTORY}, nil
			}
			return cursor.GetFile()
		}
		return nil, nil
	}
}

// presumeDirectories returns the tree of items, with a directory wherever that has no item.
func presumeDirectories(items *index.ItemCursor) versionFinder {
	return func(path []byte) (*pb.FileVersion, error) {
		if file, err := findItem(items, path); file != nil || err != nil {
			return file, err
		}
		return &pb.FileVersion{Type: pb.EntryType_ENTRY_TYPE_DIRECTORY}, nil
	}
}

// isScanned reports whether the change pins the file system as it is now.
func (s *itemSource) isScanned() bool {
	return !selectsDurableVersions(s.message) && s.needsScan(s.collection, s.message.Mirroring)
}

// resolveInSource resolves links in the tree from which the change would pin their targets. A result has no hash if the
// text of its link is unknown.
func (s *itemSource) resolveInSource(ctx context.Context, links []*pb.FileVersion) (results []*pb.ResolvedLink, err error) {
	var cursor versionCursor = s.entries
	if selectsDurableVersions(s.message) {
		snapshot, openErr := s.openSelectedSnapshot(ctx)
		if openErr != nil {
			return nil, openErr
		}
		defer func() { err = errors.Join(err, snapshot.Close()) }()
		cursor = snapshot
	}
	chains, err := s.links.resolveLinks(ctx, links, newVersionFinder(cursor), true)
	if err != nil {
		return nil, err
	}
	// Outside the scanned paths, the index may lack a new target or still have a deleted one.
	var unconfirmedPaths [][]byte
	isScanned, hasOrigin := s.isScanned(), !selectsDurableVersions(s.message) && s.isIndexedByAgent(s.collection)
	for _, chain := range chains {
		if isScanned || hasOrigin && errors.Is(chain.Err, symlink.ErrDangling) {
			unconfirmedPaths = append(unconfirmedPaths, chain.link.Path)
		}
	}
	origin := originChains{}
	if err := s.links.resolveAtOrigin(ctx, origin, unconfirmedPaths, !isScanned); err != nil {
		return nil, err
	}
	for _, chain := range chains {
		result := origin[string(chain.link.Path)]
		if !bytes.Equal(result.GetHash(), chain.link.Hash) {
			result = chain.toMessage()
		}
		results = append(results, result)
	}
	return results, nil
}

func (s *itemSource) openSelectedSnapshot(ctx context.Context) (*snapshotCursor, error) {
	resolved, err := s.resolveName(ctx, s.collection.Name)
	if err != nil {
		return nil, err
	}
	selection := &query{
		atNanos: s.message.AtNs, snapshotID: s.message.SnapshotId, version: &pb.ListingVersion{}, keepsEmptiedParents: true,
	}
	if err := s.pinSnapshot(resolved, selection); err != nil {
		return nil, err
	}
	return newSnapshotCursor(s.replica.GetReader(raftgroup.Durability), s.collection, selection)
}
