// Package contenttest provides an in-memory content.Source for tests.
package contenttest

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
)

// Source holds files in memory. The zero value is empty and ready for use.
type Source struct {
	files     sync.Map // by fileKey, of *storedFile
	openCount atomic.Int64
}

type fileKey struct {
	collectionID uint64
	path         string
}

type storedFile struct {
	data  []byte
	pages map[content.PageID][]byte
}

// AddFile stores data without copying it and returns its version. Modifying data afterwards
// simulates a change of content that has not been indexed.
func (s *Source) AddFile(collectionID uint64, path string, data []byte) *pb.FileVersion {
	stored := &storedFile{data: data, pages: map[content.PageID][]byte{}}
	hash, err := content.HashFile(context.Background(), bytes.NewReader(data), uint64(len(data)), content.HashOptions{
		StorePage: func(id content.PageID, page []byte) error {
			stored.pages[id] = bytes.Clone(page)
			return nil
		},
	})
	if err != nil {
		panic(err) // Neither the reader nor StorePage can fail.
	}
	s.files.Store(fileKey{collectionID, path}, stored)
	return &pb.FileVersion{CollectionId: collectionID, Path: []byte(path), Hash: hash[:], Size: uint64(len(data)), Mode: 0o644}
}

// GetOpenCount returns the number of readers that have not been closed.
func (s *Source) GetOpenCount() int64 { return s.openCount.Load() }

// OpenFile implements content.Source.
func (s *Source) OpenFile(_ context.Context, file *pb.FileVersion) (content.BlockReader, error) {
	value, found := s.files.Load(fileKey{file.GetCollectionId(), string(file.GetPath())})
	if !found {
		return nil, errcode.New(errcode.Corrupt, "content changed: %q no longer exists", file.GetPath())
	}
	stored := value.(*storedFile)
	s.openCount.Add(1)
	prover := content.NewProver(file, func(id content.PageID) ([]byte, error) { return stored.pages[id], nil })
	return &blockReader{source: s, file: file, data: bytes.NewReader(stored.data), prover: prover}, nil
}

type blockReader struct {
	source *Source
	file   *pb.FileVersion
	data   *bytes.Reader
	prover *content.Prover
}

func (r *blockReader) ReadFrame(blockIndex uint64, frame []byte) error {
	return content.ReadFrame(r.file, r.data, r.prover, blockIndex, frame)
}

func (r *blockReader) ReadChainingValues(id content.PageID) ([]content.Hash, error) {
	return r.prover.GetChainingValues(id)
}

func (r *blockReader) ReadSample(offset uint64, sample []byte) error {
	return content.ReadSample(r.file, r.data, offset, sample)
}

func (r *blockReader) IsHole(uint64) bool { return false }

func (r *blockReader) Close() error {
	r.source.openCount.Add(-1)
	return nil
}
