package agent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"github.com/fedstore/fedstore/internal/agent/dataset"
	"github.com/fedstore/fedstore/internal/agent/scan"
	"github.com/fedstore/fedstore/internal/agent/statcache"
	"github.com/fedstore/fedstore/internal/content"
	"github.com/fedstore/fedstore/internal/errcode"
	"github.com/fedstore/fedstore/internal/names"
	"github.com/fedstore/fedstore/internal/pb"
)

// source implements content.Source over the agent's collections, for one request or job. It checks
// no permissions. A file of one block is verified by its hash alone, and never touches the cache.
type source struct {
	agent *agent
	mutex sync.Mutex
	// roots holds the collections that have been opened, by ID.
	roots map[uint64]*dataset.Directory
}

func (a *agent) newSource() *source {
	return &source{agent: a, roots: map[uint64]*dataset.Directory{}}
}

// openCollectionSource implements protect.SourceOpener.
func (a *agent) openCollectionSource(ctx context.Context, collectionID uint64) (*pb.Collection, content.Source, func(), error) {
	if _, err := a.getOwner(ctx); err != nil {
		return nil, nil, nil, err
	}
	collection := a.getCollection(collectionID)
	if collection == nil {
		return nil, nil, nil, errcode.New(errcode.NotFound, "agent %q does not publish collection %d", a.runtime.Principal.GetAddress(), collectionID)
	}
	opened := a.newSource()
	return collection, opened, opened.closeRoots, nil
}

// closeRoots requires that no call of OpenFile is running or follows.
func (s *source) closeRoots() {
	for _, root := range s.roots {
		root.Close()
	}
}

func (s *source) getRoot(collectionID uint64) (*dataset.Directory, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.roots[collectionID] == nil {
		root, err := s.agent.openRoot(collectionID)
		if err != nil {
			return nil, err
		}
		s.roots[collectionID] = root
	}
	return s.roots[collectionID], nil
}

// openRoot returns errors that do not reveal the collection's directory.
func (a *agent) openRoot(collectionID uint64) (*dataset.Directory, error) {
	collection := a.getCollection(collectionID)
	if collection == nil {
		return nil, errcode.New(errcode.NotFound, "agent %q does not publish collection %d", a.runtime.Principal.GetAddress(), collectionID)
	}
	root, err := dataset.OpenRoot(a.runtime.Config.PublishRoots, string(collection.Root))
	if errcode.Get(err) == errcode.Denied {
		return nil, errcode.New(errcode.Unavailable, "collection %q is no longer beneath the publish roots of its agent", collection.Name)
	} else if pathErr := (*fs.PathError)(nil); errors.As(err, &pathErr) {
		return nil, pathErr.Err
	}
	return root, err
}

// OpenFile implements content.Source.
func (s *source) OpenFile(ctx context.Context, file *pb.FileVersion) (content.BlockReader, error) {
	if err := names.ValidatePath(file.GetPath()); err != nil {
		return nil, err
	}
	reader := &fileReader{agent: s.agent, ctx: ctx, file: file}
	root, err := s.getRoot(file.CollectionId)
	if err == nil {
		err = reader.openContent(root)
	}
	if err != nil {
		return nil, s.agent.handleReadError(file, err)
	}
	return reader, nil
}

// fileReader implements content.BlockReader.
type fileReader struct {
	agent *agent
	// ctx bounds the wait for a tree that is being rebuilt.
	ctx    context.Context
	file   *pb.FileVersion
	data   io.ReaderAt
	prover *content.Prover
}

func (r *fileReader) openContent(root *dataset.Directory) error {
	if r.file.Type == pb.EntryType_ENTRY_TYPE_FILE {
		descriptor, _, err := openRegularFile(root, r.file)
		if r.data = descriptor; r.file.Size > content.BlockSize {
			r.prover = content.NewProver(r.file, r.loadPage)
		}
		return err
	}
	var data []byte
	if r.file.Type == pb.EntryType_ENTRY_TYPE_SYMLINK {
		directoryPath, name := dataset.SplitPath(string(r.file.Path))
		directory, err := root.OpenDirectory(directoryPath)
		if err != nil {
			return err
		}
		defer directory.Close()
		if data, err = directory.ReadLink(name); err != nil {
			return err
		}
	}
	r.data = bytes.NewReader(data)
	return checkSize(r.file, uint64(len(data)))
}

func openRegularFile(root *dataset.Directory, file *pb.FileVersion) (dataset.File, dataset.Stat, error) {
	descriptor, err := root.OpenFile(string(file.Path))
	if err != nil {
		return descriptor, dataset.Stat{}, err
	}
	stat, err := descriptor.GetStat()
	if err == nil && stat.Type != pb.EntryType_ENTRY_TYPE_FILE {
		err = errcode.New(errcode.Corrupt, "content changed: %q is no longer a regular file", file.Path)
	} else if err == nil {
		err = checkSize(file, stat.Size)
	}
	if err != nil {
		_ = descriptor.Close()
	}
	return descriptor, stat, err
}

func checkSize(file *pb.FileVersion, actualSize uint64) error {
	if actualSize != file.Size {
		return errcode.New(errcode.Corrupt, "content changed: %q no longer has the indexed size of %d bytes", file.Path, file.Size)
	}
	return nil
}

// loadPage treats a cache that has failed as empty.
func (r *fileReader) loadPage(id content.PageID) ([]byte, error) {
	database, err := r.agent.cache.Acquire()
	if err != nil {
		return nil, err
	}
	defer database.Release()
	page, _ := database.GetCollection(r.file.CollectionId).LoadPage(string(r.file.Path), id)
	return page, nil
}

// ReadFrame implements content.BlockReader.
func (r *fileReader) ReadFrame(blockIndex uint64, frame []byte) error {
	err := content.ReadFrame(r.file, r.data, r.prover, blockIndex, frame)
	if errors.Is(err, content.ErrTreeMissing) {
		if err = r.agent.restoreTree(r.ctx, r.file); err == nil {
			err = content.ReadFrame(r.file, r.data, r.prover, blockIndex, frame)
		}
	}
	if err != nil {
		return r.agent.handleReadError(r.file, err)
	}
	return nil
}

// Close implements content.BlockReader.
func (r *fileReader) Close() error {
	if closer, ok := r.data.(io.Closer); ok {
		return closer.Close()
	}
	return nil
}

// restoreTree hashes file again. Concurrent readers share the work, and it outlives them, so that a
// reader who times out on a huge file finds the tree when it tries again.
func (a *agent) restoreTree(ctx context.Context, file *pb.FileVersion) error {
	key := fmt.Sprintf("%d/%d/%x/%s", file.CollectionId, file.Size, file.Hash, file.Path)
	select {
	case result := <-a.treeRebuilds.DoChan(key, func() (any, error) { return nil, a.rebuildTree(a.lifetime, file) }):
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (a *agent) rebuildTree(ctx context.Context, file *pb.FileVersion) error {
	database, err := a.cache.Acquire()
	if err != nil {
		return err
	}
	defer database.Release()
	root, err := a.openRoot(file.CollectionId)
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
	if record, _ := cache.GetRecord(path); record != nil && record.IsTrusted && record.Stat == stat && !bytes.Equal(record.Hash[:], file.Hash) {
		return errChanged
	}
	hash, err := scan.HashStableFile(ctx, descriptor, stat, content.HashOptions{
		StorePage: func(id content.PageID, page []byte) error { return cache.StorePage(path, id, page) },
	})
	if errors.Is(err, scan.ErrUnstable) || err == nil && !bytes.Equal(hash[:], file.Hash) {
		return errChanged
	}
	return err
}

// handleReadError gives err its code, and has a file that changed indexed again.
func (a *agent) handleReadError(file *pb.FileVersion, err error) error {
	if dataset.IsAbsent(err) {
		err = errcode.New(errcode.Corrupt, "content changed: %q no longer exists at its origin", file.Path)
	}
	switch errcode.Get(err) {
	case errcode.Other:
		return errcode.New(errcode.Unavailable, "read %q at its origin: %w", file.Path, err)
	case errcode.Corrupt:
		a.metrics.changedReads.Inc()
		if collection := a.getCollection(file.CollectionId); collection != nil && !a.isSuperseded(file) {
			a.queueChange(collection.Name, string(file.Path), scan.ScopeContent)
		}
	}
	return err
}

// isSuperseded reports whether the cache has another version at the path of file, so that a failure
// to read file says nothing about the index.
func (a *agent) isSuperseded(file *pb.FileVersion) bool {
	database, err := a.cache.Acquire()
	if err != nil {
		return false
	}
	defer database.Release()
	record, _ := database.GetCollection(file.CollectionId).GetRecord(string(file.Path))
	requested := statcache.NewRecord(file)
	return record != nil && (record.Hash != requested.Hash || record.Size != requested.Size || record.Type != requested.Type)
}
