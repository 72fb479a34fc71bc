package durabilityservice

import (
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// setUnusableBytes sets UnusableBytes of the disks of update, so that the room that admission counts is their reported
// free space. The disks keep their known values until one of them has changed significantly.
func setUnusableBytes(update, known *pb.StorageStore, request *pb.ReportStoreRequest) {
	isSignificant := false
	for _, report := range request.Disks {
		disk, knownDisk := placement.GetDisk(update, report.Id), placement.GetDisk(known, report.Id)
		if disk == nil || report.Failed {
			continue
		}
		roomBytes := report.FreeBytes - min(getFreeReserve(report), report.FreeBytes)
		disk.UnusableBytes = disk.CapacityBytes - min(roomBytes+knownDisk.GetUsedBytes(), disk.CapacityBytes)
		knownBytes := knownDisk.GetUnusableBytes()
		// Fragments that are reserved but not written lower the value, so a decrease has the wider tolerance.
		isSignificant = isSignificant || knownDisk == nil || knownDisk.CapacityBytes != disk.CapacityBytes ||
			disk.UnusableBytes > knownBytes+max(disk.CapacityBytes/200, roomBytes/20) ||
			knownBytes > disk.UnusableBytes+disk.CapacityBytes/20
	}
	if !isSignificant {
		for _, disk := range update.Disks {
			disk.UnusableBytes = placement.GetDisk(known, disk.Id).GetUnusableBytes()
		}
	}
}
