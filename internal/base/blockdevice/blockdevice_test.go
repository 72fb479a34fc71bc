package blockdevice

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

const testMounts = `1 0 8:1 / / rw - ext4 /dev/sda1 rw
2 1 0:40 /a /btrfs\040a rw shared:1 - btrfs /dev/mapper/crypt rw,subvol=/a
3 1 0:40 /b /btrfs-b rw - btrfs /dev/mapper/crypt rw,subvol=/b
4 1 0:50 / /tank/a rw - zfs tank/a rw
5 1 0:51 / /tank/b rw - zfs tank/b rw
6 1 0:52 / /pool rw - zfs pool rw
7 1 0:60 / /tmpfs-a rw - tmpfs tmpfs rw
8 1 0:61 / /tmpfs-b rw - tmpfs tmpfs rw
9 1 0:70 / /overlay rw - overlay overlay rw,lowerdir=/pool,upperdir=/sdb1,workdir=/work
`

var testNumbers = map[string]string{
	"/sda1": "8:1", "/sda2": "8:2", "/bind": "8:1", "/sdb1": "8:17", "/sdb2": "8:18", "/sdc": "8:32", "/sdd1": "8:49",
	"/lv-a": "253:0", "/lv-b": "253:1", "/loop": "7:0", "/nvme0n1": "259:0", "/nvme0n2": "259:1", "/nvme1n1": "259:2",
	"/btrfs a": "0:41", "/btrfs-b": "0:42", "/btrfs-b/nested": "0:43",
	"/tank/a": "0:50", "/tank/b": "0:51", "/pool": "0:52",
	"/tmpfs-a": "0:60", "/tmpfs-b": "0:61", "/overlay": "0:70",
}

// newTestResolver builds a sysfs in which two logical volumes are on a RAID of sdb1 and sdc, and
// one btrfs spans an encrypted sdd1 and nvme1n1.
func newTestResolver(t testing.TB, mounts string) resolver {
	root := t.TempDir()
	prepare := func(path string) string {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, path)), 0o700))
		return filepath.Join(root, path)
	}
	write := func(path, text string) { require.NoError(t, os.WriteFile(prepare(path), []byte(text), 0o600)) }
	link := func(path, target string) { require.NoError(t, os.Symlink(filepath.Join(root, target), prepare(path))) }
	for device, number := range map[string]string{
		"sda/sda1": "8:1", "sda/sda2": "8:2", "sdb/sdb1": "8:17", "sdb/sdb2": "8:18", "sdc": "8:32", "sdd/sdd1": "8:49",
		"md0": "9:0", "dm-0": "253:0", "dm-1": "253:1", "dm-2": "253:2", "loop0": "7:0",
		"nvme0/nvme0n1": "259:0", "nvme0/nvme0n2": "259:1", "nvme1/nvme1n1": "259:2",
	} {
		directory := "sys/devices/" + device
		write(directory+"/dev", number)
		link("sys/dev/block/"+number, directory)
		link("sys/class/block/"+filepath.Base(device), directory)
		if parent := filepath.Dir(device); parent[0] == 's' {
			write(directory+"/partition", "1\n")
		} else if parent[0] == 'n' {
			link(directory+"/device", "sys/devices/"+parent)
		}
	}
	members := [][2]string{{"md0", "sdb1"}, {"md0", "sdc"}, {"dm-0", "md0"}, {"dm-1", "md0"}, {"dm-2", "sdd1"}}
	for _, pair := range members {
		link("sys/devices/"+pair[0]+"/slaves/"+pair[1], "sys/class/block/"+pair[1])
	}
	for _, member := range []string{"dm-2", "nvme1n1"} {
		link("sys/fs/btrfs/uuid/devices/"+member, "sys/class/block/"+member)
	}
	write("dev/dm-2", "")
	link("dev/mapper/crypt", "dev/dm-2")
	write("sys/devices/loop0/loop/backing_file", "/sda2\n")
	write("proc/self/mountinfo", mounts)
	return resolver{root, func(path string) (string, error) {
		if testNumbers[path] == "" {
			return "", os.ErrNotExist
		}
		return testNumbers[path], nil
	}}
}

func TestSharedDevices(t *testing.T) {
	r := newTestResolver(t, testMounts)
	check := func(pair [2]string) error {
		first, err := r.resolvePath(pair[0], 0)
		require.NoError(t, err)
		second, err := r.resolvePath(pair[1], 0)
		require.NoError(t, err)
		return CheckIndependent(pair[0], first, pair[1], second)
	}
	for _, pair := range [][2]string{
		{"/sda1", "/sda2"}, {"/sda1", "/bind"}, {"/lv-a", "/lv-b"}, {"/lv-a", "/sdb2"}, {"/lv-b", "/sdc"},
		{"/loop", "/sda1"},
		{"/nvme0n1", "/nvme0n2"}, {"/btrfs a", "/btrfs-b"}, {"/btrfs-b", "/btrfs-b/nested"}, {"/btrfs a", "/sdd1"},
		{"/btrfs a", "/nvme1n1"}, {"/tank/a", "/tank/b"}, {"/overlay", "/sdb2"}, {"/tmpfs-a", "/tmpfs-a"},
	} {
		require.ErrorContains(t, check(pair), "on one device", pair)
	}
	for _, pair := range [][2]string{
		{"/sda1", "/sdb1"}, {"/sdb2", "/sdc"}, {"/lv-a", "/sda1"}, {"/nvme0n1", "/nvme1n1"}, {"/btrfs a", "/sda1"},
		{"/tank/a", "/pool"}, {"/tmpfs-a", "/tmpfs-b"}, {"/loop", "/sdc"}, {"/overlay", "/pool"},
	} {
		require.NoError(t, check(pair), pair)
	}
}

func TestDirectoriesOfOneFileSystemShareADevice(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, CheckPath(directory, []string{filepath.Join(directory, "absent")}))
	require.ErrorContains(t, CheckPath(directory, []string{t.TempDir()}), "on one device")
}

func FuzzMountTable(f *testing.F) {
	f.Add(testMounts)
	r := newTestResolver(f, "")
	f.Fuzz(func(t *testing.T, mounts string) {
		require.NoError(t, os.WriteFile(filepath.Join(r.root, "proc/self/mountinfo"), []byte(mounts), 0o600))
		devices, err := r.resolvePath("/overlay", 0)
		require.NoError(t, err)
		require.Contains(t, devices, "file system 0:70")
	})
}
