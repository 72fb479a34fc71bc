package client

import (
	"context"
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"slices"
	"strings"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// Tree is one version of a directory. It holds no resources.
type Tree struct {
	// FileCount and TotalBytes cover the readable files and symbolic links.
	FileCount, TotalBytes uint64
	// UnreadableCount counts the entries for which Entry.IsUnreadable is true. FirstUnreadable is the path of one.
	UnreadableCount uint64
	FirstUnreadable string
	// UncopiedCollections have a file in the tree that only its origin can deliver.
	UncopiedCollections []string

	client *Client
	target Target
	query  *pb.ResolveFetchRequest
	// listingHash identifies the version, since the index of a collection has no version number.
	listingHash []byte
}

// TreeOptions configure OpenTree.
type TreeOptions struct {
	// SnapshotID selects a snapshot, as for Fetch.
	SnapshotID uint64
	// Version, unless it is zero, is the version that a project must have.
	Version ProjectVersion
}

// HasCopy reports whether the entry has a durable copy, even one that is released, unverified, unstable or offline.
func (e Entry) HasCopy() bool {
	return e.Durable || e.isCopyKept || e.CopyOffline || !e.DeleteAfter.IsZero() && !e.CopyLost
}

// IsUnreadable reports whether the entry is withdrawn or replaced, or neither its origin nor a copy has its content.
func (e Entry) IsUnreadable() bool {
	return e.Withdrawn || e.Replaced || e.Missing || e.isCopyDeleted || e.Type != TypeDirectory && (e.Superseded || e.ArchiveOnly) && !e.HasCopy()
}

func hashEntry(listing hash.Hash, entry Entry) {
	if entry.Type != TypeDirectory {
		fmt.Fprintf(listing, "%s\x00%s\x00%s\x00", entry.Path, entry.Type, entry.Hash)
	}
}

// OpenTree lists the directory at target, which is not audited. It returns KindInvalid for a file.
func (c *Client) OpenTree(ctx context.Context, target Target, options TreeOptions) (*Tree, error) {
	tree, listing := &Tree{client: c, target: target}, sha256.New()
	listOptions := ListOptions{Recursive: true, Linearizable: true, SnapshotID: options.SnapshotID, Version: &options.Version}
	for entry, err := range c.List(ctx, target, listOptions) {
		switch {
		case err != nil:
			return nil, err
		case entry.Path == target.Path && entry.Type != TypeDirectory:
			return nil, errcode.New(errcode.Invalid, "%q in %q is not a directory", target.Path, target.Name)
		case entry.IsUnreadable():
			if tree.UnreadableCount++; tree.UnreadableCount == 1 {
				tree.FirstUnreadable = entry.Path
			}
		case entry.Type != TypeDirectory:
			tree.FileCount, tree.TotalBytes = tree.FileCount+1, tree.TotalBytes+entry.Size
			hashEntry(listing, entry)
			collection := target.Name
			if options.Version.ProjectID != 0 {
				collection, _, _ = strings.Cut(entry.Path, "/")
			}
			if !entry.HasCopy() && !slices.Contains(tree.UncopiedCollections, collection) {
				tree.UncopiedCollections = append(tree.UncopiedCollections, collection)
			}
		}
	}
	tree.query, tree.listingHash = newFetchQuery(target, listOptions.At, options.SnapshotID), listing.Sum(nil)
	if options.Version.ProjectID != 0 {
		tree.query.Version = &pb.ListingVersion{ProjectId: options.Version.ProjectID, ItemVersion: options.Version.ItemVersion}
	}
	return tree, nil
}

// ReadEntries passes the readable entries beneath the tree's directory to visit in path order, in bounded memory, and is
// audited as one fetch. writeContent is nil for a directory, and writes only verified bytes. The first error ends the
// call. Without one, the entries are those that OpenTree has counted; a change since then gives KindCorrupt.
func (t *Tree) ReadEntries(ctx context.Context, visit func(entry Entry, writeContent func(io.Writer) error) error) error {
	listing, prefix := sha256.New(), strings.TrimPrefix(t.target.Path+"/", "/")
	selectsEntry := func(listed *pb.Entry) bool {
		entry := toFetchedEntry(listed)
		if entry.IsUnreadable() || entry.Path == "" || !strings.HasPrefix(entry.Path, prefix) {
			return false
		}
		hashEntry(listing, entry)
		return true
	}
	err := t.client.engine.ReadTree(ctx, t.query, selectsEntry, func(entry *pb.Entry, writeContent func(io.Writer) error) error {
		return visit(toFetchedEntry(entry), writeContent)
	})
	if err == nil && !slices.Equal(listing.Sum(nil), t.listingHash) {
		return errcode.New(errcode.VersionChanged, "the files of %q changed while they were read", t.target)
	}
	return err
}

// toFetchedEntry converts an entry of Catalog.ResolveFetch to what a listing has for it.
func toFetchedEntry(fetched *pb.Entry) Entry {
	entry := toEntry(fetched)
	if fetched.GetFile().GetType() == pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY {
		entry.Type, entry.Hash, entry.HasEntries = TypeDirectory, "", true
	}
	return entry
}
