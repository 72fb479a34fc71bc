package fragment

import (
	"bytes"
	"fmt"
	"syscall"

	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/server/store/disk"
)

// Adding a trailer leaves 1/upgradeReserveDivisor of the disk free, up to maxUpgradeReserveBytes, for the
// replacement of a damaged fragment.
const (
	upgradeReserveDivisor  = 1000
	maxUpgradeReserveBytes = 1 << 30
)

// AppendTrailer upgrades a file in place, so it needs only the space of the trailer. The header names the new format
// once the trailer is durable. Until then, readers ignore what follows the cells. From then on, the trailer
// corrects a torn write of the header.
func AppendTrailer(disks *disk.Set, lock *disk.StripeLock, diskID uint64, fragment *Verified) error {
	target, err := disks.GetWritable(diskID)
	if err != nil {
		return err
	}
	path, upgraded := target.GetFragmentPath(fragment.Header.StripeID), *fragment.Header
	upgraded.Format = erasure.FragmentFormatWithTrailer
	trailer := upgraded.EncodeTrailer(fragment.cellParity)
	usage, err := disks.Files.GetUsage(target.Path)
	if err != nil {
		return err
	}
	if usage.FreeBytes < uint64(len(trailer))+min(usage.CapacityBytes/upgradeReserveDivisor, maxUpgradeReserveBytes) {
		return fmt.Errorf("disk %q has %d bytes free: %w", target.Path, usage.FreeBytes, syscall.ENOSPC)
	}
	opened, err := disks.Files.OpenForUpdate(path)
	if err != nil {
		return err
	}
	defer opened.Close()
	// The file may have been replaced since its verification.
	actual := make([]byte, upgraded.Geometry.GetHeaderSize())
	if err := readFull(opened, actual, 0); err != nil || !bytes.Equal(actual, fragment.Header.Encode()) {
		return err
	}
	writeDurably := func(data []byte, offset int64) error {
		err := disks.ConfirmHeld(lock)
		if err == nil {
			_, err = opened.WriteAt(data, offset)
		}
		if err == nil {
			err = opened.Sync()
		}
		if err != nil {
			return disks.RecordWriteError(target, err)
		}
		return nil
	}
	if err := writeDurably(trailer, int64(upgraded.Geometry.GetBodySize())); err != nil {
		return err
	}
	return writeDurably(upgraded.Encode()[:erasure.HeaderPrefixSize], 0)
}
