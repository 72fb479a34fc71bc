package fragment

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/server/store/disk"
)

// BenchmarkWriteGroup writes and syncs the nine files of one group of the default layout.
func BenchmarkWriteGroup(b *testing.B) {
	for _, payloadSize := range []uint64{1 << 20, erasure.MaxPayloadSize} {
		for _, format := range []erasure.FragmentFormat{erasure.FragmentFormatWithoutTrailer, erasure.FragmentFormatWithTrailer} {
			b.Run(fmt.Sprintf("payload=%d/format=%d", payloadSize, format), func(b *testing.B) {
				geometry, err := erasure.NewGeometry(&pb.Layout{DataGroupCount: 8, DataFragmentCount: 8}, payloadSize)
				require.NoError(b, err)
				row, directory := make([]byte, 8*erasure.MaxCellSize), b.TempDir()
				_, _ = rand.NewChaCha8([32]byte{}).Read(row)
				b.SetBytes(int64(geometry.GetGroupSize()))
				for b.Loop() {
					writeBenchmarkGroup(b, Location{Geometry: geometry}, format, directory, row)
				}
			})
		}
	}
}

func writeBenchmarkGroup(b *testing.B, location Location, format erasure.FragmentFormat, directory string, row []byte) {
	geometry, disks := location.Geometry, &disk.Set{Files: disk.OSFileSystem{}, Logger: slog.New(slog.DiscardHandler)}
	writer := &GroupWriter{Location: location, encoder: erasure.NewLocalEncoder(geometry)}
	for fragmentIndex := range geometry.GetFragmentCount() {
		writer.fragments = append(writer.fragments, &fragmentWriter{
			disks: disks, lock: &disk.StripeLock{}, disk: &disk.Disk{},
			path: filepath.Join(directory, fmt.Sprint(fragmentIndex)), header: location.newHeader(fragmentIndex, format),
		})
	}
	for rowIndex := range geometry.GetRowCount() {
		require.NoError(b, writer.WriteRow(rowIndex, row[:geometry.GetDataFragmentCount()*geometry.GetRow(rowIndex).CellSize]))
	}
	require.NoError(b, writer.previousBatch.finishWrites())
	hashes := writer.encoder.GetHashes()
	require.NoError(b, disk.RunConcurrently(writer.fragments, func(fragment *fragmentWriter) error {
		return fragment.finishFragment(hashes[fragment.header.FragmentIndex])
	}))
	b.StopTimer()
	writer.CloseFiles() // It also removes them.
	b.StartTimer()
}
