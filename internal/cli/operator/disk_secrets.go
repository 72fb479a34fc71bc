package operator

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/diskguard"
	"github.com/fedstore/fedstore/internal/base/disklabel"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/state/placement"
)

const secretsPollInterval = 100 * time.Millisecond

// findRemovedDiskPath returns the path at which this machine has the removed disk, or "".
func (s session) findRemovedDiskPath(ctx context.Context, diskID uint64) (string, error) {
	sites, err := s.getSites(ctx, s.Principal.Site)
	if err != nil {
		return "", err
	}
	for _, store := range sites[0].Stores {
		if !placement.IsDiskRemoved(store, diskID) {
			continue
		}
		for _, disk := range slices.Concat(store.RemovedDisks, store.Disks) {
			label, err := diskguard.CallIn(diskguard.Directory{Path: disk.Path, IsOptional: true},
				func() (disklabel.Label, error) { return disklabel.Read(disk.Path) })
			if err == nil && label.ID == diskID && (!label.IsBound() || label.Node == store.Name) {
				return disk.Path, nil
			}
		}
	}
	return "", nil
}

// eraseDiskSecrets returns nil once the removed disk at path has no writable share and no whole credentials, and no
// node will write one. isUnconfigured tells that the nodes' configurations no longer have the disk.
//
// It first waits for the running nodes to erase their own, because one that is replacing its key may still add a share.
func eraseDiskSecrets(ctx context.Context, diskID uint64, path string, isUnconfigured bool) error {
	disk := diskguard.Directory{Path: path, IsOptional: true}
	markErr := disk.RunCall(func() error { return disklabel.SetRemoved(path, true) })
	var secrets statedir.DiskSecrets
	for deadline := time.Now().Add(resealingDelay); ; {
		// A hung disk shows no secret, and the nodes replace their keys without it.
		secrets, _ = diskguard.CallIn(disk, func() (statedir.DiskSecrets, error) { return statedir.ListDiskSecrets(path), nil })
		if len(secrets.ShareDirectories)+len(secrets.ClearCredentialPaths) == 0 || time.Now().After(deadline) {
			break
		}
		if err := timing.Sleep(ctx, secretsPollInterval); err != nil {
			return err
		}
	}
	const advice = "erase or destroy it, and run 'fedstore disk remove %[1]d --erased'"
	if len(secrets.ClearCredentialPaths) > 0 {
		return errcode.New(errcode.Conflict, "disk %d holds no fragment, but %q is a node's whole key; start that node and "+
			"repeat this command, or unmount the disk, "+advice, diskID, secrets.ClearCredentialPaths[0])
	}
	var err error
	for _, directory := range secrets.ShareDirectories {
		err = errors.Join(err, disk.RunCall(func() error { return statedir.EraseAllShares(directory) }))
	}
	if len(secrets.ShareDirectories) > 0 && !isUnconfigured {
		err = errors.Join(err, markErr) // Without the mark, a running node writes a new share.
	}
	if err != nil {
		return errcode.New(errcode.Conflict, "disk %d holds no fragment, but it may keep key shares: %v; unmount the disk, "+advice, diskID, err)
	}
	return nil
}
