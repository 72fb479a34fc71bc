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
	// openersByHash has a func() (content.BlockReader, error) for each content, so that it is hashed once.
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
	open, _ := s.openersByHash.LoadOrStore(string(file.Hash), once.NewValues(func() (content.BlockReader, error) {
		return s.openReader(file)
	}))
	return open.(func() (content.BlockReader, error))()
}

func (s *CopySource) openReader(file *pb.FileVersion) (content.BlockReader, error) {
	version, err := s.engine.LocateCopy(s.ctx, s.state.Name, file)
	if err != nil {
		return nil, s.recordError(file, err)
	}
	return NewPlainReader(s.ctx, file, &copyReader{source: s, file: file, version: version})
}

func (s *CopySource) recordError(file *pb.FileVersion, err error) error {
	err = errcode.New(errcode.Get(err), "read version %.32x of %q from its durable copy: %w",
		file.Hash, file.Path, errcode.FromRPC(err))
	s.readErr.Store(&err)
	return err
}

// copyReader reads the durable copy of file.
type copyReader struct {
	source  *CopySource
	file    *pb.FileVersion
	version *fetch.Version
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

// GetReadError returns the error of a read that has failed, or nil.
func (s *CopySource) GetReadError() error {
	if err := s.readErr.Load(); err != nil {
		return *err
	}
	return nil
}
