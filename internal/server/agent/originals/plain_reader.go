package originals

import (
	"bytes"
	"context"
	"io"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
)

// plainReader implements content.BlockReader over bytes that do not change.
type plainReader struct {
	file   *pb.FileVersion
	data   io.ReaderAt
	prover *content.Prover
}

// NewPlainReader returns a reader of file that verifies data. It reads a file of several blocks once, to compute its block tree.
func NewPlainReader(ctx context.Context, file *pb.FileVersion, data io.ReaderAt) (_ content.BlockReader, err error) {
	pages := map[content.PageID][]byte{}
	if file.Size > content.BlockSize {
		_, err = content.HashFile(ctx, data, file.Size, content.HashOptions{
			StorePage: func(id content.PageID, page []byte) error {
				pages[id] = bytes.Clone(page)
				return nil
			},
		})
	}
	return &plainReader{file, data, content.NewProver(file, func(id content.PageID) ([]byte, error) { return pages[id], nil })}, err
}

// ReadFrame implements content.BlockReader.
func (r *plainReader) ReadFrame(blockIndex uint64, frame []byte) error {
	return content.ReadFrame(r.file, r.data, r.prover, blockIndex, frame)
}

// ReadChainingValues implements content.BlockReader.
func (r *plainReader) ReadChainingValues(id content.PageID) ([]content.Hash, error) {
	return r.prover.GetChainingValues(id)
}

// ReadSample implements content.BlockReader.
func (r *plainReader) ReadSample(offset uint64, sample []byte) error {
	return content.ReadSample(r.file, r.data, offset, sample)
}

// IsHole implements content.BlockReader.
func (r *plainReader) IsHole(uint64) bool { return false }

// Close implements content.BlockReader.
func (r *plainReader) Close() error { return nil }
