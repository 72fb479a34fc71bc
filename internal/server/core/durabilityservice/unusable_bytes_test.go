package durabilityservice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/placement"
)

func TestAdmissionCountsOnlyTheFreeSpaceOfADisk(t *testing.T) {
	const capacityBytes, reserveBytes = 10_000, 500
	var store *pb.StorageStore
	// sendReport returns the bytes that fragments can use, and whether the report needs a log entry.
	sendReport := func(usedBytes, freeBytes uint64) (usableBytes uint64, isChanged bool) {
		request := &pb.ReportStoreRequest{Disks: []*pb.DiskReport{{Id: 1, CapacityBytes: capacityBytes, FreeBytes: freeBytes}}}
		if store != nil {
			store.Disks[0].UsedBytes = usedBytes
		}
		update := newStoreUpdate("store", store, request)
		setUnusableBytes(update, store, request)
		isChanged, store = isStoreChanged(store, update), update
		store.Disks[0].UsedBytes = usedBytes
		site := &pb.StorageSite{PledgeBytes: capacityBytes, Stores: []*pb.StorageStore{store}}
		return placement.NewTable([]*pb.StorageSite{site}).GetUsableBytes(site), isChanged
	}
	for _, step := range []struct {
		name                                string
		usedBytes, freeBytes, expectedBytes uint64
		isChanged                           bool
	}{
		{"blocks that are reserved for root", 0, 9500, 9500 - reserveBytes, true},
		{"written fragments", 4000, 5500, 9500 - reserveBytes, false},
		{"fragments that are not written yet", 4400, 5500, 9500 - reserveBytes, false},
		{"a small other file", 4400, 5050, 9500 - reserveBytes, false},
		{"a large other file", 4400, 3100, 7500 - reserveBytes, true},
		{"its deletion", 4400, 5100, 9500 - reserveBytes, true},
	} {
		usableBytes, isChanged := sendReport(step.usedBytes, step.freeBytes)
		require.Equal(t, step.expectedBytes, usableBytes, step.name)
		require.Equal(t, step.isChanged, isChanged, step.name)
	}
}
