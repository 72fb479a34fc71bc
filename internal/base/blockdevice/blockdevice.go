// Package blockdevice finds the physical devices beneath a directory, from Linux's sysfs and mount
// table. Where those are absent, each file system counts as one device.
package blockdevice

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

// maxDepth bounds a stack of devices, such as LVM on dm-crypt on RAID on partitions.
const maxDepth = 16

// resolver reads the kernel's description of devices.
type resolver struct {
	// root holds the directories sys, proc and dev.
	root string
	// getNumber returns MAJOR:MINOR of the file system that holds path.
	getNumber func(path string) (string, error)
}

// List returns the names of the devices whose failure affects the files at path.
func List(path string) ([]string, error) { return resolver{"/", getDeviceNumber}.resolvePath(path, 0) }

// CheckIndependent returns errcode.Invalid if the results of List for two paths have a common device.
func CheckIndependent(path string, devices []string, otherPath string, otherDevices []string) error {
	for _, device := range devices {
		if slices.Contains(otherDevices, device) {
			return errcode.New(errcode.Invalid, "%q and %q are on one device, %s, and would fail together",
				otherPath, path, filepath.Base(device))
		}
	}
	return nil
}

// CheckPath is CheckIndependent for path and each of otherPaths that exists.
func CheckPath(path string, otherPaths []string) error {
	devices, err := List(path)
	for _, otherPath := range otherPaths {
		if otherDevices, otherErr := List(otherPath); err == nil && otherErr == nil {
			err = CheckIndependent(path, devices, otherPath, otherDevices)
		}
	}
	return err
}

func (r resolver) resolvePath(path string, depth int) ([]string, error) {
	number, err := r.getNumber(path)
	if err != nil {
		return nil, err
	}
	// Bind mounts have the number of their file system.
	devices := r.resolveBlockDevice(filepath.Join(r.root, "sys/dev/block", number), depth)
	if len(devices) == 0 {
		devices = r.resolveMount(path, depth)
	}
	return append(devices, "file system "+number), nil
}

// resolveBlockDevice follows partitions, stacked devices and loop devices from a directory of sysfs.
func (r resolver) resolveBlockDevice(directory string, depth int) (devices []string) {
	directory, err := filepath.EvalSymlinks(directory)
	if err != nil || depth > maxDepth {
		return nil
	}
	if _, err := os.Stat(filepath.Join(directory, "partition")); err == nil {
		directory = filepath.Dir(directory)
	}
	members, _ := filepath.Glob(filepath.Join(directory, "slaves", "*"))
	for _, member := range members {
		devices = append(devices, r.resolveBlockDevice(member, depth+1)...)
	}
	if backingFile, err := os.ReadFile(filepath.Join(directory, "loop/backing_file")); err == nil {
		devices, _ = r.resolvePath(strings.TrimSuffix(string(backingFile), "\n"), depth+1) // It may be deleted.
	}
	devices = append(devices, directory)
	// The namespaces of an NVMe drive are separate block devices of one controller.
	if hardware, err := filepath.EvalSymlinks(filepath.Join(directory, "device")); err == nil {
		devices = append(devices, hardware)
	}
	return devices
}

// resolveMount handles file systems whose device numbers are anonymous, such as those of btrfs subvolumes.
func (r resolver) resolveMount(path string, depth int) (devices []string) {
	found := r.findMount(path)
	switch {
	case found.kind == "zfs":
		pool, _, _ := strings.Cut(found.source, "/")
		return []string{"ZFS pool " + pool}
	case found.kind == "overlay" && depth <= maxDepth:
		for option := range strings.SplitSeq(found.options, ",") {
			if upper, isUpper := strings.CutPrefix(option, "upperdir="); isUpper {
				devices, _ = r.resolvePath(upper, depth+1) // It may be outside this mount namespace.
				break
			}
		}
	case strings.HasPrefix(found.source, "/dev/") && found.source != "/dev/fuse":
		name := filepath.Base(found.source)
		if target, err := filepath.EvalSymlinks(filepath.Join(r.root, found.source)); err == nil {
			name = filepath.Base(target)
		}
		members := []string{filepath.Join(r.root, "sys/class/block", name)}
		if links, _ := filepath.Glob(filepath.Join(r.root, "sys/fs/btrfs/*/devices", name)); len(links) > 0 {
			members, _ = filepath.Glob(filepath.Join(filepath.Dir(links[0]), "*"))
		}
		for _, member := range members {
			devices = append(devices, r.resolveBlockDevice(member, depth+1)...)
		}
		devices = append(devices, name)
	}
	return devices
}

// mount is one line of /proc/self/mountinfo.
type mount struct{ point, kind, source, options string }

var mountUnescaper = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// findMount returns the mount that holds path, or the zero value.
func (r resolver) findMount(path string) (found mount) {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		path = resolved
	}
	table, _ := os.ReadFile(filepath.Join(r.root, "proc/self/mountinfo"))
	for line := range strings.Lines(string(table)) {
		before, after, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " - ")
		fields, sourceFields := strings.Split(before, " "), strings.Split(after, " ")
		if len(fields) < 5 || len(sourceFields) < 3 {
			continue
		}
		point := mountUnescaper.Replace(fields[4])
		// A later mount at the same point hides an earlier one.
		if strings.HasPrefix(path+"/", strings.TrimSuffix(point, "/")+"/") && len(point) >= len(found.point) {
			source, options := mountUnescaper.Replace(sourceFields[1]), mountUnescaper.Replace(sourceFields[2])
			found = mount{point, sourceFields[0], source, options}
		}
	}
	return found
}
