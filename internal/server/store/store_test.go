package store

import (
	"bytes"
	"crypto/ed25519"
	"io"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/fedstore/fedstore/internal/base/disklabel"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/network/storeclient"
	"github.com/fedstore/fedstore/internal/server/store/correction"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

func requireCode(t require.TestingT, expected errcode.Code, err error) {
	require.Equal(t, expected, errcode.Get(err), "error: %v", err)
}

func TestAcknowledgementCoversSyncedFiles(t *testing.T) {
	f := newFixture(t)
	f.activateVersion(version.V4)
	const rowSize = 6 * erasure.MaxCellSize
	// From 16 rows on, the cells are page-aligned. Those of the last row have 1, 4096 or 65536 bytes.
	for _, payloadSize := range []uint64{1, rowSize - 1, rowSize, rowSize + 1, 15 * rowSize, 15*rowSize + 1, 17*rowSize + 6*4096, 40 * rowSize} {
		stripe, stream := f.reserveStripe(payloadSize)
		acknowledgement, err := f.uploadGroup(stripe, 0, stream)
		require.NoError(t, err)
		_, unsyncedCount := f.files.getState()
		require.Zero(t, unsyncedCount)
		require.True(t, ed25519.Verify(f.server.reporter.credentials.GetPublicKey(), erasure.EncodeAcknowledgement(acknowledgement), acknowledgement.Signature))

		geometry, _ := erasure.GetStripeGeometry(stripe)
		require.Len(t, acknowledgement.Fragments, 4)
		for fragmentIndex, fragment := range acknowledgement.Fragments {
			stored, err := os.ReadFile(f.getFragmentPath(stripe, fragmentIndex))
			require.NoError(t, err)
			require.EqualValues(t, geometry.GetFileSize(erasure.FragmentFormatWithTrailer), len(stored))
			require.Equal(t, content.Sum(stored[geometry.GetHeaderSize():geometry.GetBodySize()]), content.Hash(fragment.Hash))
		}
		f.requireReadable(stripe, stream)
	}
}

func TestUploadNeedsTheReservation(t *testing.T) {
	f := newFixture(t)
	stripe, stream := f.reserveStripe(1000)
	for _, otherPrincipal := range []principal.Principal{
		{Site: testSite, Role: principal.RoleAgent, Name: "other"}, {Site: testSite, Role: principal.RoleUser, Name: testWriter.Name},
	} {
		_, err := storeclient.PutGroup(t.Context(), f.federation.NewDialer(otherPrincipal), stripe, 0, 0, bytes.NewReader(stream))
		requireCode(t, errcode.Denied, err)
	}
	uploadChanged := func(groupIndex int, change func(*pb.Stripe)) error {
		changed := proto.CloneOf(stripe)
		change(changed)
		_, err := f.uploadGroup(changed, groupIndex, stream)
		return err
	}
	requireCode(t, errcode.Conflict, uploadChanged(0, func(stripe *pb.Stripe) { stripe.Id += 100 }))
	requireCode(t, errcode.Conflict, uploadChanged(0, func(stripe *pb.Stripe) { stripe.Groups[0].Generation++ }))
	requireCode(t, errcode.Conflict, uploadChanged(1, func(stripe *pb.Stripe) { stripe.Groups[1] = stripe.Groups[0] }))
	shorter := proto.CloneOf(stripe)
	shorter.PayloadSize = 6
	_, err := f.uploadGroup(shorter, 0, stream[:3])
	requireCode(t, errcode.Invalid, err)

	// The store enforces the placement rules even if the core does not.
	_, err = f.uploadGroup(f.updateStripe(stripe.Id, func(_ *storetest.State, stripe *pb.Stripe) {
		stripe.Groups[0].Fragments[1] = stripe.Groups[0].Fragments[0]
	}), 0, stream)
	requireCode(t, errcode.Placement, err)
	_, err = f.uploadGroup(f.updateStripe(stripe.Id, func(state *storetest.State, stripe *pb.Stripe) {
		stripe.Groups[0], stripe.Groups[1] = state.PlaceGroup(testSite), state.PlaceGroup(testSite)
	}), 0, stream)
	requireCode(t, errcode.Placement, err)
	require.Empty(t, f.listFragments(stripe))
}

func TestNewGenerationReplacesTheDeadOne(t *testing.T) {
	f := newFixture(t)
	old, stream := f.reserveAndUpload(threeRowSize)
	oldLogIndex := storetest.Query(f.core, func(state *storetest.State) uint64 { return state.LogIndex })
	current := f.updateStripe(old.Id, func(state *storetest.State, stripe *pb.Stripe) {
		stripe.Groups[0], stripe.Groups[1] = &pb.Group{}, state.PlaceGroup(testSite)
		stripe.Groups[1].Fragments[0].DiskId = state.Reports[testSite].Disks[4].Id
	})
	_, err := f.uploadGroup(current, 1, stream)
	require.NoError(t, err)

	// A late write is refused, even when a lagging core still shows its generation as reserved.
	f.core.Update(func(state *storetest.State) { state.Stripes[old.Id], state.LogIndex = old, oldLogIndex })
	_, err = f.uploadGroup(old, 0, stream)
	requireCode(t, errcode.Conflict, err)
	headers := f.listFragments(old)
	require.Len(t, headers, 4)
	for _, header := range headers {
		require.Equal(t, 1, header.GroupIndex)
	}
}

// startUpload sends the first row of stream and waits until the store has it.
func (f *fixture) startUpload(stripe *pb.Stripe, stream []byte) (finish func() error) {
	const rowSize = 3 * erasure.MaxCellSize
	reader, writer := io.Pipe()
	result := make(chan error, 1)
	go func() {
		_, err := storeclient.PutGroup(f.Context(), f.dialer, stripe, 0, 0, io.MultiReader(bytes.NewReader(stream[:rowSize]), reader))
		_ = reader.Close()
		result <- err
	}()
	require.Eventually(f, func() bool {
		status, _ := storeclient.GetUploadStatus(f.Context(), f.dialer, stripe.Groups[0], stripe.Id)
		return status.GetWrittenBytes() == rowSize
	}, waitTimeout, waitTimeout/10000)
	return func() error {
		_, _ = writer.Write(stream[rowSize:])
		_ = writer.Close()
		return <-result
	}
}

func TestRepeatedUploadNeverHarmsAcknowledgedFragments(t *testing.T) {
	f := newFixture(t)
	stripe, stream := f.reserveAndUpload(threeRowSize)
	_, err := f.uploadGroup(stripe, 0, make([]byte, len(stream)))
	requireCode(t, errcode.Conflict, err)
	f.requireReadable(stripe, stream)

	// A retry takes over from a stalled upload, and rewrites only the damaged fragment.
	finishStalled := f.startUpload(stripe, stream)
	require.NoError(t, os.Truncate(f.getFragmentPath(stripe, 2), 1000))
	_, err = f.uploadGroup(stripe, 0, stream)
	require.NoError(t, err)
	require.Error(t, finishStalled())
	require.NoError(t, os.Remove(f.getFragmentPath(stripe, 0)))
	f.requireReadable(stripe, stream)
}

func TestFailureOfEveryWriteOperation(t *testing.T) {
	f := newFixture(t)
	for number := 1; ; number++ {
		stripe, stream := f.reserveStripe(threeRowSize)
		f.files.failOperation(number, syscall.ENOSPC)
		_, err := f.uploadGroup(stripe, 0, stream)
		if countdown, _ := f.files.getState(); countdown > 0 {
			require.NoError(t, err)
			require.Greater(t, number, 4*7, "create, two headers, three cells and a sync for each fragment")
			return
		}
		requireCode(t, errcode.Unavailable, err)
		f.waitUntil(func(*storetest.State) bool { return f.server.disks.Locks.GetHolder(stripe.Id) == nil })
		require.Empty(t, f.listFragments(stripe), "operation %d", number)

		// A full disk refuses the write but has not failed.
		_, err = f.uploadGroup(stripe, 0, stream)
		require.NoError(t, err)
		_, unsyncedCount := f.files.getState()
		require.Zero(t, unsyncedCount)
		f.requireReadable(stripe, stream)
	}
}

func TestFailureOfEveryBatchIsReported(t *testing.T) {
	f := newFixture(t)
	f.reserveAndUpload(1) // creates the directories
	// The 4 fragments take 8 operations to create, and then 20, 20, 20, 12 and 8 in their five batches.
	for _, number := range []int{9, 28, 29, 80, 81, 88} {
		stripe, stream := f.reserveStripe(20 * 6 * erasure.MaxCellSize)
		f.files.failOperation(number, syscall.ENOSPC)
		_, err := f.uploadGroup(stripe, 0, stream)
		requireCode(t, errcode.Unavailable, err)
		f.waitUntil(func(*storetest.State) bool { return f.server.disks.Locks.GetHolder(stripe.Id) == nil })
		require.Empty(t, f.listFragments(stripe), "operation %d", number)
	}
}

func countFailedDisks(state *storetest.State) (failedCount int) {
	for _, disk := range state.Reports[testSite].GetDisks() {
		if disk.GetFailed() {
			failedCount++
		}
	}
	return failedCount
}

func TestWriteErrorFailsTheDisk(t *testing.T) {
	f := newFixture(t)
	saved, savedStream := f.reserveAndUpload(threeRowSize)
	stripe, stream := f.reserveStripe(threeRowSize)
	f.files.failOperation(10, syscall.EIO)
	_, err := f.uploadGroup(stripe, 0, stream)
	requireCode(t, errcode.Unavailable, err)
	f.waitUntil(func(state *storetest.State) bool { return countFailedDisks(state) == 1 })
	_, err = f.uploadGroup(stripe, 0, stream)
	require.ErrorContains(t, err, "has failed")
	f.reserveAndUpload(threeRowSize)
	f.requireReadable(saved, savedStream)
}

func TestDiskErasedDuringUploadIsNotAcknowledged(t *testing.T) {
	f := newFixture(t)
	saved, savedStream := f.reserveAndUpload(threeRowSize)
	stripe, stream := f.reserveStripe(threeRowSize)
	finish := f.startUpload(stripe, stream)
	require.NoError(t, os.RemoveAll(f.diskPaths[1]))
	require.NoError(t, os.Mkdir(f.diskPaths[1], disk.DirectoryMode))
	requireCode(t, errcode.Unavailable, finish())
	f.waitUntil(func(state *storetest.State) bool { return countFailedDisks(state) == 1 })
	f.requireReadable(saved, savedStream)
	entries, err := os.ReadDir(f.diskPaths[1])
	require.NoError(t, err)
	require.Empty(t, entries, "an unlabelled directory must stay untouched")

	replacementID, err := disk.AssignDisk(f.diskPaths[1], disklabel.Owner{Site: testSite}, nil)
	require.NoError(t, err)
	f.waitUntil(func(state *storetest.State) bool {
		return countFailedDisks(state) == 0 && state.Reports[testSite].Disks[1].Id == replacementID
	})
	f.reserveAndUpload(threeRowSize)
}

func TestDamagedReadsAreRightOrFail(t *testing.T) {
	f := newFixture(t)
	stripe, stream := f.reserveAndUpload(threeRowSize)
	otherStripe, _ := f.reserveAndUpload(threeRowSize)
	var originals [][]byte
	for _, path := range []string{f.getFragmentPath(stripe, 0), f.getFragmentPath(stripe, 1), f.getFragmentPath(stripe, 2), f.getFragmentPath(stripe, 3), f.getFragmentPath(otherStripe, 0)} {
		original, err := os.ReadFile(path)
		require.NoError(t, err)
		originals = append(originals, original)
	}
	rapid.Check(t, func(t *rapid.T) {
		damagedIndexes := rapid.SliceOfNDistinct(rapid.IntRange(0, 3), 1, 2, rapid.ID).Draw(t, "fragments")
		for _, fragmentIndex := range damagedIndexes {
			path, damaged := f.getFragmentPath(stripe, fragmentIndex), slices.Clone(originals[fragmentIndex])
			defer func() { require.NoError(t, os.WriteFile(path, originals[fragmentIndex], disk.FileMode)) }()
			require.NoError(t, os.Remove(path))
			switch offset := rapid.IntRange(0, len(damaged)-1).Draw(t, "offset"); rapid.SampledFrom([]string{"remove", "flip", "truncate", "swap"}).Draw(t, "damage") {
			case "remove":
				continue
			case "flip":
				damaged[offset] ^= 0x10
			case "truncate":
				damaged = damaged[:offset]
			case "swap":
				damaged = originals[(fragmentIndex+4)%5]
			}
			require.NoError(t, os.WriteFile(path, damaged, disk.FileMode))
		}
		bounds := rapid.SliceOfN(rapid.IntRange(0, len(stream)), 2, 12).Draw(t, "bounds")
		slices.Sort(bounds)
		var ranges []*pb.ByteRange
		var expected []byte
		for index := 0; index+1 < len(bounds); index += 2 {
			ranges = append(ranges, &pb.ByteRange{Offset: uint64(bounds[index]), Length: uint64(bounds[index+1] - bounds[index])})
			expected = append(expected, stream[bounds[index]:bounds[index+1]]...)
		}
		actual, err := f.readRanges(stripe, storetest.ReadableName, ranges...)
		require.True(t, bytes.HasPrefix(expected, actual), "wrong bytes")
		require.True(t, err != nil || len(actual) == len(expected), "short response without an error")
		require.True(t, err == nil || len(damagedIndexes) == 2, "one damaged fragment gave: %v", err)
	})

	require.NoError(t, os.Remove(f.getFragmentPath(stripe, 0)))
	require.NoError(t, os.Remove(f.getFragmentPath(stripe, 3)))
	_, err := f.readRanges(stripe, storetest.ReadableName, &pb.ByteRange{Length: 1})
	requireCode(t, errcode.Unavailable, err)
}

func TestReadIsAuthorizedAndBounded(t *testing.T) {
	f := newFixture(t)
	stripe, stream := f.reserveAndUpload(1000)
	_, err := f.readRanges(stripe, "private", &pb.ByteRange{Length: 1})
	requireCode(t, errcode.Denied, err)
	for _, ranges := range [][]*pb.ByteRange{
		{{Length: uint64(len(stream) + 1)}}, {{Offset: 2, Length: 1<<64 - 1}}, {{Offset: 5, Length: 5}, {Offset: 9, Length: 1}},
		slices.Repeat([]*pb.ByteRange{{}}, storeclient.MaxRangeCount+1),
	} {
		_, err := f.readRanges(stripe, storetest.ReadableName, ranges...)
		requireCode(t, errcode.Invalid, err)
	}
	f.core.Update(func(state *storetest.State) { delete(state.Stripes, stripe.Id) })
	_, err = f.readRanges(stripe, storetest.ReadableName, &pb.ByteRange{Length: 1})
	requireCode(t, errcode.Denied, err)
}

func TestDeletionRemovesOnlyDeadGenerations(t *testing.T) {
	f := newFixture(t)
	retired, _ := f.reserveAndUpload(threeRowSize)
	replaced, replacedStream := f.reserveAndUpload(threeRowSize)
	current := f.updateStripe(replaced.Id, func(state *storetest.State, stripe *pb.Stripe) { stripe.Groups[0] = state.PlaceGroup(testSite) })
	_, err := f.uploadGroup(current, 0, replacedStream)
	require.NoError(t, err)
	stalled, stalledStream := f.reserveStripe(threeRowSize)
	finishStalled := f.startUpload(stalled, stalledStream)

	f.core.Update(func(state *storetest.State) {
		for _, stripe := range []*pb.Stripe{retired, replaced, stalled} {
			state.RetireGroup(stripe, 0)
		}
		delete(state.Stripes, retired.Id)
		delete(state.Stripes, stalled.Id)
	})
	f.waitUntil(func(state *storetest.State) bool { return len(state.Deletions[testSite]) == 0 })
	_, unsyncedCount := f.files.getState()
	require.Zero(t, unsyncedCount)
	require.Error(t, finishStalled())
	require.Empty(t, f.listFragments(retired))
	require.Empty(t, f.listFragments(stalled))
	require.Len(t, f.listFragments(current), 4)
	f.requireReadable(current, replacedStream)
}

func TestOnlyTrueOrphansAreRemoved(t *testing.T) {
	f := newFixture(t)
	lost, _ := f.reserveAndUpload(1000)
	f.core.Update(func(state *storetest.State) {
		state.LogIndex++
		state.Restores = []*pb.MetadataRestore{{LogIndex: state.LogIndex}}
	})
	orphan, _ := f.reserveAndUpload(1000)
	live, _ := f.reserveAndUpload(1000)
	moved, _ := f.reserveAndUpload(1000)
	f.core.Update(func(state *storetest.State) {
		delete(state.Stripes, lost.Id)
		delete(state.Stripes, orphan.Id)
		state.Stripes[moved.Id].Groups[0].Store = "former"
	})
	for stripe, expectedCount := range map[*pb.Stripe]int{lost: 4, orphan: 0, live: 4, moved: 4} {
		f.waitUntil(func(*storetest.State) bool { return f.server.disks.Locks.GetHolder(stripe.Id) == nil })
		require.NoError(t, f.server.corrector.CorrectStripe(t.Context(), stripe.Id, correction.CorrectAll))
		require.Len(t, f.listFragments(stripe), expectedCount)
	}
}
