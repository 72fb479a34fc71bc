// Package dataset generates benchmark inputs from a seed and compares directory trees.
package dataset

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

const (
	smallFileMedianSize = 8 << 10
	filesPerDirectory   = 100
	// pieceSize is the unit of parallel generation.
	pieceSize = 32 << 20
)

// Shape describes a dataset: equal large files, and small files of log-normal size with a median
// of 8 KiB and sigma 1.
type Shape struct {
	LargeFileCount int
	// LargeBytes is the sum of the large files' sizes.
	LargeBytes     uint64
	SmallFileCount int
	// Compressible selects CSV rows in place of random bytes.
	Compressible bool
}

var shapes = map[string]Shape{
	"large":  {LargeFileCount: 16, LargeBytes: 4 << 30},
	"single": {LargeFileCount: 1, LargeBytes: 4 << 30},
	"eight":  {LargeFileCount: 8, LargeBytes: 200_000_000},
	"small":  {SmallFileCount: 200_000},
	"mixed":  {LargeFileCount: 8, LargeBytes: 2 << 30, SmallFileCount: 50_000},
	"job":    {LargeFileCount: 20, LargeBytes: 6_000_000},
	"csv":    {LargeFileCount: 16, LargeBytes: 2 << 30, Compressible: true},
	"sample": {LargeFileCount: 4, LargeBytes: 128 << 20, SmallFileCount: 2000},
}

// GetShapeNames lists the predefined shapes.
func GetShapeNames() []string { return slices.Sorted(maps.Keys(shapes)) }

// GetShape returns a predefined shape.
func GetShape(name string) (Shape, error) {
	shape, found := shapes[name]
	if !found {
		return shape, errcode.New(errcode.Invalid, "unknown shape %q; expected one of %v", name, GetShapeNames())
	}
	return shape, nil
}

// Generate writes the dataset that shape and seed determine into directory.
func Generate(ctx context.Context, directory string, shape Shape, seed uint64) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	pieceCount := uint64(0)
	addFile := func(path string, size uint64) {
		for offset := uint64(0); (offset < size || offset == 0) && groupCtx.Err() == nil; offset += pieceSize {
			var key [32]byte
			binary.LittleEndian.PutUint64(key[:], seed)
			binary.LittleEndian.PutUint64(key[8:], pieceCount)
			pieceCount++
			group.Go(func() error {
				var source io.Reader = rand.NewChaCha8(key)
				if shape.Compressible {
					source = &rowReader{random: rand.New(rand.NewChaCha8(key))}
				}
				return writePiece(filepath.Join(directory, path), offset, min(pieceSize, size-offset), source)
			})
		}
	}
	for index := range shape.LargeFileCount {
		addFile(fmt.Sprintf("volumes/volume%03d.dat", index), shape.LargeBytes/uint64(shape.LargeFileCount))
	}
	random := rand.New(rand.NewPCG(seed, 0))
	for index := range shape.SmallFileCount {
		size := uint64(smallFileMedianSize * math.Exp(random.NormFloat64()))
		addFile(fmt.Sprintf("samples/run%05d/sample%07d.dat", index/filesPerDirectory, index), size)
	}
	return errors.Join(group.Wait(), ctx.Err())
}

func writePiece(path string, offset, size uint64, source io.Reader) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	buffer := make([]byte, min(size+1, 1<<20))
	_, err = io.CopyBuffer(io.NewOffsetWriter(file, int64(offset)), io.LimitReader(source, int64(size)), buffer)
	return errors.Join(err, file.Close())
}

// rowReader yields an endless table of sensor readings.
type rowReader struct {
	random   *rand.Rand
	rowCount int
	pending  []byte
}

func (r *rowReader) Read(buffer []byte) (int, error) {
	for len(r.pending) < len(buffer) {
		r.rowCount++
		r.pending = fmt.Appendf(r.pending, "2026-03-%02dT%02d:%02d:%02dZ,station-%03d,%.2f,%.1f,%d,%s\n",
			1+r.rowCount/86400%28, r.rowCount/3600%24, r.rowCount/60%60, r.rowCount%60, r.random.IntN(200),
			15+5*r.random.NormFloat64(), 1013+8*r.random.NormFloat64(), r.random.IntN(100),
			[]string{"valid", "valid", "valid", "estimated"}[r.random.IntN(4)])
	}
	size := copy(buffer, r.pending)
	r.pending = append(r.pending[:0], r.pending[size:]...)
	return size, nil
}
