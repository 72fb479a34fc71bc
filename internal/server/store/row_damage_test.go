package store

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

// Group 0 is rebuilt. Each row has only one other source, so it needs that group's own row too.
func TestDecodeUsesTheIntactRowsOfDamagedGroups(t *testing.T) {
	t.Parallel()
	d := startBlockedDecode(t)
	for rowIndex := range 3 {
		d.stripe.DamageRow(1+rowIndex, rowIndex)
		d.stripe.DamageRow(1+(rowIndex+1)%3, rowIndex)
	}
	close(d.unblocked)
	require.NotNil(t, d.waitForAcknowledgement())
}

func TestUnreadableRowIsARangeError(t *testing.T) {
	f := newMaintenanceFixture(t)
	stripe := f.commitStripe(threeRowSize, false)
	geometry, stream := f.readGroup(stripe)
	image, path := f.takeImage(), f.getFragmentPath(stripe, 0)
	image[path] = randomizeRange(image[path], erasure.SectorSize, 4*erasure.SectorSize)
	delete(image, f.getFragmentPath(stripe, 1))
	f.restoreImage(image)
	_, err := f.readRanges(stripe, storetest.ReadableName, &pb.ByteRange{Length: 8})
	require.True(t, transport.IsRangeError(err), "%v", err)
	offset := geometry.GetRow(1).GroupOffset
	actual, err := f.readRanges(stripe, storetest.ReadableName, &pb.ByteRange{Offset: offset, Length: 8})
	require.NoError(t, err)
	require.Equal(t, stream[offset:offset+8], actual)
}

// Each file has a run of 512-byte sectors that is no longer than its parity, and flipped bits in different cells.
func TestUnalignedRunAndFlippedBitsAreCorrectedTogether(t *testing.T) {
	const logicalSectorSize = 512
	f := newMaintenanceFixture(t)
	stripe := f.commitStripe(threeRowSize, false)
	geometry, stream := f.readGroup(stripe)
	intact, path := f.takeImage(), f.getFragmentPath(stripe, 0)
	random := rand.New(rand.NewPCG(1, 0))
	for caseIndex := range 32 {
		f.system.startRecording(nil) // Each operation scans the recording.
		start := logicalSectorSize * (1 + random.IntN(len(intact[path])/logicalSectorSize-1))
		end := start + logicalSectorSize*(1+random.IntN(geometry.GetParitySize()/logicalSectorSize))
		damaged := []byte(randomizeRange(intact[path], start, end))
		for rowIndex := range geometry.GetRowCount() {
			if caseIndex>>rowIndex&1 == 1 {
				erasure.InvertBit(damaged[geometry.GetCellOffset(rowIndex):], random.IntN(8*geometry.GetRow(rowIndex).CellSize))
			}
		}
		image := maps.Clone(intact)
		image[path] = string(damaged)
		delete(image, f.getFragmentPath(stripe, 1))
		f.restoreImage(image)
		actual, err := f.readRanges(stripe, storetest.ReadableName, &pb.ByteRange{Length: geometry.GetGroupSize()})
		require.NoError(t, err, "case %d: run from offset %d to %d", caseIndex, start, end)
		require.Equal(t, stream, actual)
	}
}
