package agent

import (
	"bytes"
	"context"
	"errors"
	"io"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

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
		r.data = descriptor
		if r.file.Size > content.BlockSize {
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
