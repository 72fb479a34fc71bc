package directoryid

import (
	"os"

	"golang.org/x/sys/unix"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func readIdentity(path string) *pb.DirectoryIdentity {
	var fileSystem unix.Statfs_t
	var stat unix.Stat_t
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || unix.Statfs(path, &fileSystem) != nil || unix.Stat(path, &stat) != nil {
		return nil
	}
	const zfsMagic = 0x2fc12fc1
	switch uint32(fileSystem.Type) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.TMPFS_MAGIC,
		zfsMagic:
		//nolint:unconvert // The type of Dev varies by platform.
		return &pb.DirectoryIdentity{BootId: string(bootID), Device: uint64(stat.Dev), Inode: stat.Ino}
	}
	return nil
}
