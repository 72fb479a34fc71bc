package fragments

import (
	"context"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const smallDiskSize = 8 << 20

// mountSmallDisks moves every fragment disk, which must be empty, to its own tmpfs.
func (f *federation) mountSmallDisks() (paths []string) {
	status, err := f.GetStatus()
	require.NoError(f.t, err)
	for _, site := range status.Sites {
		f.restartStore(site.Name, func() {
			// The gateway writes a part of its state to these disks.
			gateway := f.getProcess(site.Name, "gateway").Name
			require.NoError(f.t, f.KillTarget(f.t.Context(), gateway))
			defer func() { require.NoError(f.t, f.StartTarget(f.t.Context(), gateway)) }()
			for _, disk := range site.Disks {
				if disk.Holds != sim.HoldsFragments {
					continue
				}
				simtest.MoveToTmpfs(f.t, disk.Path, smallDiskSize)
				paths = append(paths, disk.Path)
			}
		})
	}
	return paths
}

func (f *federation) waitForDiskState(expected string) {
	simtest.WaitUntil(f.t, func() error {
		for _, disk := range simtest.DecodeLines[struct {
			State         string
			CapacityBytes int `json:"capacity_bytes"`
		}](f.t, f.RunAsAdmin(f.t, f.observer, "disk", "list", "--all", "--json")) {
			if disk.State != expected || disk.CapacityBytes != smallDiskSize {
				return fmt.Errorf("a disk is %+v, expected state %q", disk, expected)
			}
		}
		return nil
	})
}

func TestDisksWithNoSpaceRefuseWritesAndLoseNothing(t *testing.T) {
	if !simtest.RunInMountNamespace(t) {
		return
	}
	f := startFederation(t, 5)
	diskPaths := f.mountSmallDisks()
	f.waitForDiskState("up")
	saved, refused := generateFiles(1), map[string][]byte{"large": simtest.GenerateBytes(2, 12<<20)}
	f.protectFiles(origin, "saved", saved)
	f.startReads("saved", "small", saved["small"])
	f.RunAsUser(t, origin, "publish", f.WriteFiles(t, "refused", refused), "--name", "refused")

	// An eighth is free, so fragments of 2 MiB fail with ENOSPC. The core admits the write before a store can report that.
	signalStores := func(signal func(context.Context, string) error) {
		for _, site := range []string{"site01", "site02", "site03", "site04", "site05"} {
			require.NoError(t, signal(t.Context(), site+"-store"))
		}
	}
	signalStores(f.PauseTarget)
	simtest.SetFreeBytes(t, diskPaths, smallDiskSize/8)
	var result sim.CommandResult
	var protect errgroup.Group
	protect.Go(func() (err error) {
		result, err = f.RunCommand(t.Context(), f.GetUserProfile(origin), "protect", "refused:")
		return err
	})
	simtest.WaitUntil(t, func() error {
		if stripes := f.listStripes(); len(stripes) < 2 {
			return fmt.Errorf("the stripes are %v, expected a reserved one too", stripes)
		}
		return nil
	})
	signalStores(f.ResumeTarget)
	err := protect.Wait()
	// The code is 6 if a store reported its disks as full before it removed the partial fragments.
	require.Contains(t, []int{4, 6}, result.ExitCode, err)
	require.Contains(t, string(result.Stderr), syscall.ENOSPC.Error())
	f.waitUntilConsistent()
	f.waitForDiskState("up")

	simtest.SetFreeBytes(t, diskPaths, 0)
	f.waitForDiskState("full")
	f.RequireExit(t, 6, f.GetUserProfile(origin), "protect", "refused:")
	f.restartStore("site02", func() {})
	f.waitUntilConsistent()
	f.requireRestorable(origin, "saved", saved)
	require.Len(t, f.listStripes(), 1)

	simtest.SetFreeBytes(t, diskPaths, smallDiskSize)
	f.waitForDiskState("up")
	f.RunAsUser(t, origin, "protect", "refused:")
	f.requireRestorable(origin, "refused", refused)
}
