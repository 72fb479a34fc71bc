package protectjob

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestOnlyALaterListingMakesAPinSuperseded(t *testing.T) {
	newFile := func(path string, hash byte) *pb.FileVersion {
		return &pb.FileVersion{Path: []byte(path), Hash: []byte{hash}}
	}
	uploads := &projectUploads{}
	earlier, _ := uploads.beginListing()
	later, endLater := uploads.beginListing()
	earlier.addCurrentVersion(newFile("changed", 1))
	require.False(t, later.isSuperseded(newFile("changed", 2)))
	later.addCurrentVersion(newFile("changed", 2))
	later.addCurrentVersion(newFile("equal", 1))
	endLater()

	kindByPath, batches := map[string]pb.PinKind{}, make([]*fileBatch, len(pb.PinKind_name))
	for kind := range batches {
		batches[kind] = &fileBatch{send: func(files []*pb.FileVersion) error {
			for _, file := range files {
				kindByPath[string(file.Path)] = pb.PinKind(kind)
			}
			return nil
		}}
	}
	earlier.redirectOvertakenPins(batches)
	batches[pb.PinKind_PIN_KIND_CURRENT].files = []*pb.FileVersion{newFile("changed", 1), newFile("equal", 1), newFile("other", 1)}
	require.NoError(t, flushBatches(batches))
	require.Equal(t, map[string]pb.PinKind{
		"changed": pb.PinKind_PIN_KIND_SUPERSEDED, "equal": pb.PinKind_PIN_KIND_CURRENT, "other": pb.PinKind_PIN_KIND_CURRENT,
	}, kindByPath)
}

func TestLaterListingWaitsForAnEarlierPinAndRenewsItsOwn(t *testing.T) {
	edited, reverted := &pb.FileVersion{Path: []byte("a"), Hash: []byte{1}}, &pb.FileVersion{Path: []byte("a"), Hash: []byte{2}}
	uploads := &projectUploads{}
	earlier, endEarlier := uploads.beginListing()
	later, _ := uploads.beginListing()
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	batches := make([]*fileBatch, len(pb.PinKind_name))
	for kind := range batches {
		batches[kind] = &fileBatch{send: func([]*pb.FileVersion) error {
			require.NoError(t, later.waitForEarlierPins(cancelled, edited))
			require.ErrorIs(t, later.waitForEarlierPins(cancelled, reverted), context.Canceled)
			return nil
		}}
	}
	earlier.redirectOvertakenPins(batches)

	require.NoError(t, batches[pb.PinKind_PIN_KIND_CURRENT].send([]*pb.FileVersion{edited}))
	endEarlier()

	require.NoError(t, later.waitForEarlierPins(cancelled, reverted))
	require.True(t, later.hasEarlierUpload(reverted.Path))
}
