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

// waitForSecretErasure returns nil once the removed disk at path has no writable share and no whole credentials,
// and an error if it still has either after timeout.
//
// It erases nothing: a node may need its share until it has replaced its sealing key, and it then erases the share itself.
func waitForSecretErasure(ctx context.Context, diskID uint64, path string, timeout time.Duration) error {
	disk := diskguard.Directory{Path: path, IsOptional: true}
	markErr := disk.RunCall(func() error { return disklabel.SetRemoved(path, true) })
	var secrets statedir.DiskSecrets
	for deadline := time.Now().Add(timeout); ; {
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
	if len(secrets.ShareDirectories) == 0 {
		return nil
	}
	return errors.Join(errcode.New(errcode.Unavailable, "disk %d holds no fragment, but do not erase it yet: %q has a key share "+
		"that its node may need; start or resume that node and repeat this command, or add --config if the node is stopped, "+
		"or --erased if the node is gone for good and the disk is erased", diskID, secrets.ShareDirectories[0]), markErr)
}
