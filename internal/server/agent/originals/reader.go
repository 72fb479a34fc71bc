package originals

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

// fileReader implements content.BlockReader.
type fileReader struct {
	service *Service
	// ctx bounds the wait for a tree that is being rebuilt.
	ctx            context.Context
	file           *pb.FileVersion
	path           string
	fileCalls      *watchdog.FileCalls
	data           io.ReaderAt
	observeRewrite func(*pb.FileVersion)
	// provers use the tree of the last scan and the rebuilt one. proverIndex is the last that worked.
	provers     [2]*content.Prover
	proverIndex atomic.Uint32
	sparseCheck sync.Once
	isSparse    bool
}

func (r *fileReader) openContent(root *dataset.Directory, purpose Purpose) error {
	if r.file.Type == pb.EntryType_ENTRY_TYPE_FILE {
		descriptor, stat, err := openRegularFile(root, r.file)
		if err != nil {
			return err
		}
		switch {
		case purpose == PurposeFetch && stat.Size != r.file.Size && !r.service.isIndexedWhileGrowing(r.file):
			// A fetch must not deliver a former version as the current one. A job saves the version that it names.
			err = checkSize(r.file, stat.Size)
		case purpose == PurposeRegeneration && descriptor.MayBeOffline():
			err = errcode.New(errcode.Unavailable, "%q has no data on disk, and may be on tape", r.path)
		}
		if err != nil {
			_ = descriptor.Close()
			return err
		}
		r.data = descriptor
		if r.file.Size > content.BlockSize {
			for i, path := range [...]string{r.path, statcache.GetRebuiltTreePath(r.path)} {
				r.provers[i] = content.NewProver(r.file, func(id content.PageID) ([]byte, error) {
					return r.loadPage(path, id)
				})
			}
		}
		return nil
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

// openRegularFile accepts a file that has grown, since its blocks are verified.
func openRegularFile(root *dataset.Directory, file *pb.FileVersion) (dataset.File, dataset.Stat, error) {
	descriptor, err := root.OpenFile(string(file.Path))
	if err != nil {
		return descriptor, dataset.Stat{}, err
	}
	stat, err := descriptor.GetStat()
	if err == nil && stat.Type != pb.EntryType_ENTRY_TYPE_FILE {
		err = errcode.New(errcode.Corrupt, "content changed: %q is no longer a regular file", file.Path)
	} else if err == nil && stat.Size < file.Size {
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
func (r *fileReader) loadPage(path string, id content.PageID) ([]byte, error) {
	database, err := r.service.cache.Acquire()
	if err != nil {
		return nil, err
	}
	defer database.Release()
	page, _ := database.GetCollection(r.file.CollectionId).LoadPage(path, id)
	return page, nil
}

// ReadFrame implements content.BlockReader.
func (r *fileReader) ReadFrame(blockIndex uint64, frame []byte) error {
	err := r.readWithTree(func(prover *content.Prover) error {
		return content.ReadFrame(r.file, r.data, prover, blockIndex, frame)
	})
	// A project may have pinned a credential before scans skipped it.
	if err == nil && blockIndex == 0 && dataset.HasCredential(frame[content.GetProofSize(r.file.Size):]) {
		return newCredentialError(r.file)
	}
	return err
}

func newCredentialError(file *pb.FileVersion) error {
	return errcode.New(errcode.Denied, "%q holds a fedstore credential, which an agent never serves", file.Path)
}

// ReadChainingValues implements content.BlockReader.
func (r *fileReader) ReadChainingValues(id content.PageID) (values []content.Hash, _ error) {
	if r.provers[0] == nil {
		return nil, errcode.New(errcode.Invalid, "%q of %d bytes has no block tree", r.file.Path, r.file.Size)
	}
	err := r.readWithTree(func(prover *content.Prover) (err error) {
		values, err = prover.GetChainingValues(id)
		return err
	})
	return values, err
}

// ReadSample implements content.BlockReader.
func (r *fileReader) ReadSample(offset uint64, sample []byte) error {
	defer r.fileCalls.BeginCall(r.path).End()
	if err := content.ReadSample(r.file, r.data, offset, sample); err != nil {
		return r.handleError(err)
	}
	return nil
}

// IsHole implements content.BlockReader.
func (r *fileReader) IsHole(blockIndex uint64) bool {
	defer r.fileCalls.BeginCall(r.path).End()
	descriptor, isFile := r.data.(dataset.File)
	r.sparseCheck.Do(func() { r.isSparse = isFile && descriptor.IsSparse() })
	size := content.GetBlockSize(r.file.Size, blockIndex)
	return r.isSparse && descriptor.IsHole(int64(blockIndex*content.BlockSize), size)
}

// readWithTree calls read with the file's block tree, which it rebuilds if the cache lacks it.
func (r *fileReader) readWithTree(read func(*content.Prover) error) error {
	err := r.readWithStoredTree(read)
	if errors.Is(err, content.ErrTreeMissing) {
		if err = r.service.restoreTree(r.ctx, r.file); err == nil {
			err = r.readWithStoredTree(read)
		}
	}
	if err != nil {
		return r.handleError(err)
	}
	return nil
}

func (r *fileReader) readWithStoredTree(read func(*content.Prover) error) error {
	defer r.fileCalls.BeginCall(r.path).End()
	i := r.proverIndex.Load()
	err := read(r.provers[i])
	if errors.Is(err, content.ErrTreeMissing) {
		if err = read(r.provers[1-i]); err == nil {
			r.proverIndex.Store(1 - i)
		}
	}
	return err
}

// Close implements content.BlockReader.
func (r *fileReader) Close() error {
	if closer, ok := r.data.(io.Closer); ok {
		return closer.Close()
	}
	return nil
}

func (r *fileReader) handleError(err error) error {
	if err = r.service.handleReadError(r.file, err); errcode.Get(err) == errcode.Corrupt {
		r.observeRewrite(r.file)
	}
	return err
}

// handleReadError gives err its code, and has a file that changed indexed again.
func (o *Service) handleReadError(file *pb.FileVersion, err error) error {
	if dataset.IsAbsent(err) {
		err = errcode.New(errcode.Corrupt, "content changed: %q no longer exists at its origin", file.Path)
	}
	switch errcode.Get(err) {
	case errcode.Other:
		return errcode.New(errcode.Unavailable, "read %q at its origin: %w", file.Path, err)
	case errcode.Corrupt:
		o.changedReads.Inc()
		if collection := o.Registry.GetCollection(file.CollectionId); collection != nil && !o.isSuperseded(file) {
			o.Indexer.QueueChange(collection.Name, string(file.Path), scan.ScopeContent)
		}
	}
	return err
}

// isSuperseded reports whether the cache has another version at the path of file, so that a failure
// to read file says nothing about the index.
func (o *Service) isSuperseded(file *pb.FileVersion) bool {
	record, requested := o.findRecord(file), statcache.NewRecord(file)
	return record != nil && (record.Hash != requested.Hash || record.Size != requested.Size || record.Type != requested.Type)
}

func (o *Service) isIndexedWhileGrowing(file *pb.FileVersion) bool {
	record := o.findRecord(file)
	return record != nil && record.Omissions&dataset.OmitsGrowth != 0 && record.Size == file.Size
}

// FindIndexedRecord returns the record at path, or nil. isKnown is false if the cache has failed, or is a replacement that
// has yet to be reconciled with the index.
func (o *Service) FindIndexedRecord(collection *pb.Collection, path string) (_ *statcache.Record, isKnown bool) {
	database, err := o.cache.Acquire()
	if err != nil {
		return nil, false
	}
	defer database.Release()
	cache := database.GetCollection(collection.Id)
	isReconciled, _ := cache.IsReconciled(collection.Incarnation)
	record, err := cache.GetRecord(path)
	return record, err == nil && (record != nil || isReconciled)
}

// findRecord returns the record at the path of file, or nil if there is none or the cache has failed.
func (o *Service) findRecord(file *pb.FileVersion) *statcache.Record {
	database, err := o.cache.Acquire()
	if err != nil {
		return nil
	}
	defer database.Release()
	record, _ := database.GetCollection(file.CollectionId).GetRecord(string(file.Path))
	return record
}
