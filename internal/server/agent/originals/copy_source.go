package originals

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/once"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/collections"
)

// CopySource implements content.Source over the durable copies of one collection, for one job.
type CopySource struct {
	// ctx bounds all reads.
	ctx    context.Context
	engine *fetch.Engine
	state  *collections.State
	// openersByHash has a func() (*copyReader, error) for each content, so that it is hashed once.
	openersByHash sync.Map
	// ReadErr is the error of a read that has failed.
	readErr atomic.Pointer[error]
}

func (o *Service) NewCopySource(ctx context.Context, collectionName string) *CopySource {
	return &CopySource{ctx: ctx, engine: o.NewCopyEngine(), state: o.Registry.GetState(collectionName)}
}

func (o *Service) NewCopyEngine() *fetch.Engine {
	return fetch.NewEngine(fetch.NewRemote(o.runtime.Core, o.runtime.Dialer, o.runtime.Trust), linkReadTimeout)
}

// OpenFile implements content.Source.
func (s *CopySource) OpenFile(_ context.Context, file *pb.FileVersion) (content.BlockReader, error) {
	open, _ := s.openersByHash.LoadOrStore(string(file.Hash), once.NewValues(func() (*copyReader, error) {
		return s.openReader(file)
	}))
	return open.(func() (*copyReader, error))()
}

// openReader reads a file of several blocks once, to compute its block tree.
func (s *CopySource) openReader(file *pb.FileVersion) (*copyReader, error) {
	version, err := s.engine.LocateCopy(s.ctx, s.state.Name, file)
	if err != nil {
		return nil, s.recordError(file, err)
	}
	reader, pages := &copyReader{source: s, file: file, version: version}, map[content.PageID][]byte{}
	reader.prover = content.NewProver(file, func(id content.PageID) ([]byte, error) { return pages[id], nil })
	if file.Size > content.BlockSize {
		_, err = content.HashFile(s.ctx, reader, file.Size, content.HashOptions{
			StorePage: func(id content.PageID, page []byte) error {
				pages[id] = bytes.Clone(page)
				return nil
			},
		})
	}
	return reader, err
}

func (s *CopySource) recordError(file *pb.FileVersion, err error) error {
	err = errcode.New(errcode.Get(err), "read version %.32x of %q from its durable copy: %w",
		file.Hash, file.Path, errcode.FromRPC(err))
	s.readErr.Store(&err)
	return err
}

// copyReader implements content.BlockReader.
type copyReader struct {
	source  *CopySource
	file    *pb.FileVersion
	version *fetch.Version
	prover  *content.Prover
}

// ReadAt implements io.ReaderAt within the size of the file.
func (r *copyReader) ReadAt(data []byte, offset int64) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	s := r.source
	count, err := s.engine.ReadRange(s.ctx, r.version, fetch.SourceDurable, uint64(offset), uint64(len(data)),
		bytes.NewBuffer(data[:0]))
	if err != nil {
		return 0, s.recordError(r.file, err)
	}
	s.state.WorkCount.Add(1)
	return int(count), nil
}

// ReadFrame implements content.BlockReader.
func (r *copyReader) ReadFrame(blockIndex uint64, frame []byte) error {
	return content.ReadFrame(r.file, r, r.prover, blockIndex, frame)
}

// ReadChainingValues implements content.BlockReader.
func (r *copyReader) ReadChainingValues(id content.PageID) ([]content.Hash, error) {
	return r.prover.GetChainingValues(id)
}

// ReadSample implements content.BlockReader.
func (r *copyReader) ReadSample(offset uint64, sample []byte) error {
	return content.ReadSample(r.file, r, offset, sample)
}

// IsHole implements content.BlockReader.
func (r *copyReader) IsHole(uint64) bool { return false }

// Close implements content.BlockReader.
func (r *copyReader) Close() error { return nil }

// GetReadError returns the error of a read that has failed, or nil.
func (s *CopySource) GetReadError() error {
	if err := s.readErr.Load(); err != nil {
		return *err
	}
	return nil
}
