package originals

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

// restoreTree hashes file again. Concurrent readers share the work, and it outlives them, so that a
// reader who times out on a huge file finds the tree when it tries again.
func (o *Service) restoreTree(ctx context.Context, file *pb.FileVersion) error {
	key := fmt.Sprintf("%d/%d/%x/%s", file.CollectionId, file.Size, file.Hash, file.Path)
	select {
	case result := <-o.treeRebuilds.DoChan(key, func() (any, error) { return nil, o.rebuildTree(o.Registry.Lifetime, file) }):
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (o *Service) rebuildTree(ctx context.Context, file *pb.FileVersion) error {
	database, err := o.cache.Acquire()
	if err != nil {
		return err
	}
	defer database.Release()
	root, err := o.OpenRoot(file.CollectionId)
	if err != nil {
		return err
	}
	defer root.Close()
	descriptor, stat, err := openRegularFile(root, file)
	if err != nil {
		return err
	}
	defer descriptor.Close()

	errChanged := errcode.New(errcode.Corrupt, "content changed: %q no longer has hash %x", file.Path, file.Hash)
	cache, path := database.GetCollection(file.CollectionId), string(file.Path)
	record, _ := cache.GetRecord(path)
	if record != nil && record.IsCurrent(stat) && record.Size == file.Size && !bytes.Equal(record.Hash[:], file.Hash) {
		return errChanged
	}
	path = statcache.GetRebuiltTreePath(path)
	reader := dataset.InspectingReader{
		File: descriptor, Size: file.Size, ReportProgress: func(int) error { return ctx.Err() },
	}
	hash, err := content.HashFile(ctx, reader, file.Size, content.HashOptions{
		StorePage: func(id content.PageID, page []byte) error { return cache.StorePage(path, id, page) },
	})
	if errors.Is(err, dataset.ErrCredential) {
		return newCredentialError(file)
	}
	if errors.Is(err, io.ErrUnexpectedEOF) || err == nil && !bytes.Equal(hash[:], file.Hash) {
		return errChanged
	}
	return err
}
