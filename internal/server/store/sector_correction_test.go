package store

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/server/store/correction"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

// threeParitySectorsSize gives fragment files of 790 sectors, of which 3 are parity, in the test layout.
const threeParitySectorsSize = 49*6*erasure.MaxCellSize + 30_000

// badRange is the unreadable part of one file, from offset start up to end.
type badRange struct {
	info       fs.FileInfo
	start, end int64
}

// badSectorFileSystem fails each read that overlaps the bad range with EIO, until the file is replaced.
type badSectorFileSystem struct {
	disk.FileSystem
	bad atomic.Pointer[badRange]
}

type badSectorFile struct {
	disk.File
	*badRange
}

func (s *badSectorFileSystem) Open(path string) (disk.File, error) {
	opened, err := s.FileSystem.Open(path)
	info, _ := os.Stat(path)
	if bad := s.bad.Load(); err == nil && bad != nil && os.SameFile(info, bad.info) {
		return badSectorFile{opened, bad}, nil
	}
	return opened, err
}

func (f badSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if len(buffer) > 0 && offset < f.end && offset+int64(len(buffer)) > f.start {
		return 0, &fs.PathError{Op: "read", Err: syscall.EIO}
	}
	return f.File.ReadAt(buffer, offset)
}

func (f *fixture) readGroup(stripe *pb.Stripe) (erasure.Geometry, []byte) {
	geometry, err := erasure.GetStripeGeometry(stripe)
	require.NoError(f, err)
	stream, err := f.readRanges(stripe, storetest.ReadableName, &pb.ByteRange{Length: geometry.GetGroupSize()})
	require.NoError(f, err)
	return geometry, stream
}

// randomizeRange returns data with seeded random bytes from start up to end, or the end of data.
func randomizeRange(data string, start, end int) string {
	damaged := []byte(data)
	_, _ = rand.NewChaCha8([32]byte{1, byte(start >> 12)}).Read(damaged[start:min(end, len(data))])
	return string(damaged)
}

func TestBadSectorsAndLostFragmentAreCorrectedLocally(t *testing.T) {
	for payloadSize, sectorIndexes := range map[uint64][]int{
		1: {0, 1}, threeRowSize: {0, 1, 15, 16, 17, 31, 32, 33},
		threeParitySectorsSize: {0, 1, 15, 400, 784, 786, 787, 789},
	} {
		for _, isUnreadable := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d bytes, EIO %v", payloadSize, isUnreadable), func(t *testing.T) {
				t.Parallel()
				f, system := &maintenanceFixture{damage: &damageCounter{}}, &badSectorFileSystem{}
				f.fixture = startFixture(t, func(s *server) func(context.Context) error {
					system.FileSystem, f.damage.RepairClient = s.disks.Files, s.views.Repair
					s.disks.Files, s.views.Repair = system, f.damage
					return s.runWithoutMaintenance
				})
				f.activateVersion(version.V4)
				stripe := f.commitStripe(payloadSize, false)
				geometry, stream := f.readGroup(stripe)
				expected := f.takeImage()
				for caseIndex, sectorIndex := range sectorIndexes {
					// Fragment 3 is the local parity.
					image, path := maps.Clone(expected), f.getFragmentPath(stripe, 3*(caseIndex%2))
					start := sectorIndex * erasure.SectorSize
					require.Less(t, start, len(image[path]))
					image[path] = randomizeRange(image[path], start, start+geometry.GetParitySize())
					delete(image, f.getFragmentPath(stripe, 1))
					f.restoreImage(image)
					if isUnreadable {
						// The link keeps the inode number from being reused.
						require.NoError(t, os.Link(path, fmt.Sprint(f.diskPaths[0], "/link", caseIndex)))
						info, err := os.Stat(path)
						require.NoError(t, err)
						system.bad.Store(&badRange{info, int64(start), int64(start + geometry.GetParitySize())})
					}
					f.requireReadable(stripe, stream)
					require.NoError(t, f.server.corrector.CorrectStripe(t.Context(), stripe.Id, correction.CorrectAll), "sector %d", sectorIndex)
					require.False(t, f.hasStartedRepair(), "sector %d", sectorIndex)
					require.True(t, maps.Equal(expected, f.takeImage()), "sector %d", sectorIndex)
				}
			})
		}
	}
}

func TestSameBadSectorOfEveryFragmentIsCorrected(t *testing.T) {
	f := newMaintenanceFixture(t)
	stripe := f.commitStripe(threeRowSize, false)
	_, stream := f.readGroup(stripe)
	expected := f.takeImage()
	for start := 0; start < len(expected[f.getFragmentPath(stripe, 0)]); start += erasure.SectorSize {
		f.system.startRecording(nil) // Each operation scans the recording.
		image := diskImage{}
		for path, data := range expected {
			image[path] = data[:start] + string(make([]byte, erasure.SectorSize)) + data[start+erasure.SectorSize:]
		}
		f.restoreImage(image)
		f.requireReadable(stripe, stream)
		require.NoError(t, f.scrubDisks())
		require.False(t, f.hasStartedRepair(), "offset %d", start)
		require.True(t, maps.Equal(expected, f.takeImage()), "offset %d", start)
	}
}

func TestDamageBeyondTheTrailerIsReportedAndNotServed(t *testing.T) {
	f := newMaintenanceFixture(t)
	stripe := f.commitStripe(threeRowSize, false)
	image, path := f.takeImage(), f.getFragmentPath(stripe, 0)
	image[path] = randomizeRange(image[path], erasure.SectorSize, 3*erasure.SectorSize)
	delete(image, f.getFragmentPath(stripe, 1))
	f.restoreImage(image)
	actual, err := f.readRanges(stripe, storetest.ReadableName, &pb.ByteRange{Length: 8})
	require.ErrorContains(t, err, "two unreadable cells")
	require.Empty(t, actual)
	require.ErrorIs(t, f.server.corrector.CorrectStripe(t.Context(), stripe.Id, correction.CorrectAll), correction.ErrDamageReported)
}

func TestMisplacedOnlyCopyWithBadFirstSectorIsAdoptable(t *testing.T) {
	f := newMaintenanceFixture(t)
	stripe := f.commitStripe(threeRowSize, false)
	image, path := f.takeImage(), f.getFragmentPath(stripe, 4)
	image[path] = randomizeRange(image[f.getFragmentPath(stripe, 0)], 0, erasure.SectorSize)
	delete(image, f.getFragmentPath(stripe, 0))
	delete(image, f.getFragmentPath(stripe, 1))
	f.restoreImage(image)
	// The test's core does not implement the call, so its error shows that the store has made it.
	require.ErrorContains(t, f.server.corrector.CorrectStripe(t.Context(), stripe.Id, correction.RemoveOrphans), "AdoptGroup")
	require.FileExists(t, path)
}
