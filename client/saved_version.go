package client

import (
	"context"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

// OpenSavedVersion opens the version of a collection's file that a listing with ListOptions.Versions has with hash.
func (c *Client) OpenSavedVersion(ctx context.Context, target Target, hash string) (*File, error) {
	saved, err := c.findVersion(ctx, target, hash, ListOptions{Versions: true})
	if err != nil {
		return nil, err
	}
	var candidates []OpenOptions
	if saved != nil {
		snapshots, err := c.ListSnapshots(ctx, target.Name)
		if err != nil {
			return nil, err
		}
		// The snapshot of its protect may have been pruned, and that of another path may have committed before it.
		snapshots = slices.DeleteFunc(snapshots, func(snapshot Snapshot) bool { return snapshot.Time.Before(saved.ProtectTime) })
		for _, snapshot := range snapshots {
			candidates = append(candidates, OpenOptions{SnapshotID: snapshot.ID})
		}
		candidates = slices.Insert(candidates, min(len(candidates), 1), OpenOptions{SnapshotID: OutsideSnapshots, At: saved.ProtectTime})
	}
	for _, options := range candidates {
		found, err := c.findVersion(ctx, target, hash, ListOptions{SnapshotID: options.SnapshotID, At: options.At})
		if err != nil && GetErrorKind(err) != KindNotFound {
			return nil, err
		}
		if found != nil {
			if file, err := c.OpenFile(ctx, target, options); err != nil || file.Hash == hash {
				return file, err
			}
		}
	}
	return nil, errcode.New(errcode.NotFound, "no snapshot has %q with hash %.64q", target, hash)
}

// findVersion returns nil if the listing of target lacks the file with hash.
func (c *Client) findVersion(ctx context.Context, target Target, hash string, options ListOptions) (*Entry, error) {
	options.Linearizable, options.KeyOrder = true, true
	for entry, err := range c.List(ctx, target, options) {
		if err != nil || entry.Path != target.Path {
			return nil, err
		}
		if entry.Hash == hash {
			return &entry, nil
		}
	}
	return nil, nil
}
