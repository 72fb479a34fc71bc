package operator

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/absolutepath"
	"github.com/fedstore/fedstore/internal/base/blockdevice"
	"github.com/fedstore/fedstore/internal/base/diskguard"
	"github.com/fedstore/fedstore/internal/base/disklabel"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

const (
	configFlagUsage = "the store's configuration file, on this machine"
	erasedFlagUsage = "attest that the old disk is erased or destroyed, so that no narrowing of a region waits for it"
	// resealingDelay covers a store's report and disk check, 2 s each, and a node's check of its sealing key, 5 s.
	resealingDelay = 12 * time.Second
)

type diskJSON struct {
	ID            uint64 `json:"id,string"`
	Site          string `json:"site"`
	Store         string `json:"store"`
	Path          string `json:"path"`
	State         string `json:"state"`
	CapacityBytes uint64 `json:"capacity_bytes"`
	UsedBytes     uint64 `json:"used_bytes"`
	// Unconfirmed is set until the store has reconciled the disk after its return, or after a restore.
	Unconfirmed bool `json:"unconfirmed"`
	// hasFailed also holds for a failed disk in the state "evacuating".
	hasFailed     bool
	isStoreOnline bool
	siteState     pb.SiteState
}

func getDiskState(site *pb.StorageSite, store *pb.StorageStore, disk *pb.StorageDisk) string {
	switch {
	case disk.Evacuating:
		return "evacuating"
	case placement.IsStoreLost(store):
		return "lost"
	case disk.Failed:
		return "failed"
	case !placement.IsStoreOnline(site, store):
		return "offline"
	case disk.Slow:
		return "slow"
	case disk.Full:
		return "full"
	default:
		return "up"
	}
}

func newDiskJSON(site *pb.StorageSite, store *pb.StorageStore, disk *pb.StorageDisk) diskJSON {
	return diskJSON{
		ID: disk.Id, Site: site.Name, Store: store.Name, Path: disk.Path, State: getDiskState(site, store, disk),
		CapacityBytes: disk.CapacityBytes, UsedBytes: disk.UsedBytes, Unconfirmed: placement.IsUnconfirmed(disk, 0),
		hasFailed: disk.Failed, isStoreOnline: placement.IsStoreOnline(site, store), siteState: site.State,
	}
}

// listDisks returns the disks of the named site, or of every site if name is empty.
func (s session) listDisks(ctx context.Context, name string) (disks []diskJSON, err error) {
	sites, err := s.getSites(ctx, name)
	for _, site := range sites {
		for _, store := range site.Stores {
			for _, disk := range store.Disks {
				disks = append(disks, newDiskJSON(site, store, disk))
			}
		}
	}
	return disks, err
}

// findDisk returns a disk of the profile's site, with ID 0 if there never was one with diskID. A
// disk that has been removed has the state "removed", so that commands on it can be run again.
func (s session) findDisk(ctx context.Context, diskID uint64) (diskJSON, error) {
	return s.findStoreDisk(ctx, "", diskID)
}

// findStoreDisk is findDisk in the named store, or in all if storeName is empty.
func (s session) findStoreDisk(ctx context.Context, storeName string, diskID uint64) (found diskJSON, err error) {
	sites, err := s.getSites(ctx, s.Principal.Site)
	if err != nil {
		return found, err
	}
	for _, store := range sites[0].Stores {
		if storeName != "" && store.Name != storeName {
			continue
		}
		for _, disk := range store.RemovedDisks {
			if disk.Id == diskID && found.ID == 0 {
				found = diskJSON{ID: diskID, Site: sites[0].Name, Store: store.Name, Path: disk.Path, State: "removed"}
			}
		}
		// A disk that moved between stores has failed in the first.
		if disk := placement.GetDisk(store, diskID); disk != nil && (found.ID == 0 || found.State == "removed" || !disk.Failed) {
			found = newDiskJSON(sites[0], store, disk)
		}
	}
	return found, nil
}

func (s session) printDisk(disk diskJSON) error {
	text := fmt.Sprintf("%16d  %s@%s  %-10s  %9s of %9s  %s", disk.ID, disk.Store, disk.Site, disk.State,
		humanize.IBytes(disk.UsedBytes), humanize.IBytes(disk.CapacityBytes), disk.Path)
	if disk.Unconfirmed {
		text += "  (unconfirmed)"
	}
	return s.PrintResult(disk, names.EscapeText(text))
}

func newDiskListCommand(environment *command.Environment) *cobra.Command {
	var site string
	var allSites bool
	listCommand := newCommand(environment, "list", "List the fragment disks", cobra.NoArgs, func(ctx context.Context, s session, _ []string) error {
		if site == "" && !allSites {
			site = s.Principal.Site
		}
		disks, err := s.listDisks(ctx, site)
		for _, disk := range disks {
			if err := s.printDisk(disk); err != nil {
				return err
			}
		}
		return err
	})
	listCommand.Flags().StringVar(&site, "site", "", "list the disks of this site (default: your own)")
	listCommand.Flags().BoolVar(&allSites, "all", false, "list the disks of every site")
	listCommand.MarkFlagsMutuallyExclusive("site", "all")
	return listCommand
}

func newDiskAddCommand(environment *command.Environment) *cobra.Command {
	var configPath string
	addCommand := newCommand(environment, "add PATH", "Label a disk on this machine and add it to a store", cobra.ExactArgs(1),
		func(ctx context.Context, s session, arguments []string) error {
			disk, err := s.addDisk(ctx, arguments[0], configPath, "")
			if err != nil {
				return err
			}
			return s.printDisk(disk)
		})
	addCommand.Flags().StringVar(&configPath, "config", "", configFlagUsage+"; not needed for a path that only this store has")
	return addCommand
}

func (s session) loadStoreConfig(configPath string) (*config.Node, error) {
	node, err := s.LoadNode(configPath)
	if err == nil && (node.Role != principal.RoleStore || node.Site != s.Principal.Site) {
		err = errcode.New(errcode.Invalid, "%q configures a %s of %s; expected a store of %s", configPath, node.Role, node.Site, s.Principal.Site)
	}
	return node, err
}

// addDisk returns once a store has reported the disk at path as working. That store is the one of
// configPath, else storeName, else the only one that has path.
func (s session) addDisk(ctx context.Context, path, configPath, storeName string) (disk diskJSON, err error) {
	if path, err = absolutepath.ResolvePath(path); err != nil {
		return diskJSON{}, err
	}
	disks, err := s.listDisks(ctx, s.Principal.Site)
	if err != nil {
		return diskJSON{}, err
	}
	var node *config.Node
	if configPath != "" {
		if node, err = s.loadStoreConfig(configPath); err != nil {
			return diskJSON{}, err
		}
		storeName = node.Name
	}
	// Stores on different machines may have the same paths.
	disks = slices.DeleteFunc(disks, func(disk diskJSON) bool { return disk.Path != path || storeName != "" && disk.Store != storeName })
	if node == nil && len(disks) == 0 {
		return diskJSON{}, errcode.New(errcode.Invalid, "%q is a new path; name the store's configuration with --config", path)
	}
	if slices.ContainsFunc(disks, func(disk diskJSON) bool { return disk.Store != disks[0].Store }) {
		return diskJSON{}, errcode.New(errcode.Invalid, "several stores of %s have a disk at %q; name the store's configuration with --config", s.Principal.Site, path)
	}
	// A stopped store has not reported that its disk was exchanged, or moved to another store.
	label, _ := disklabel.Read(path) // assignDisk reports a failure.
	for _, disk := range disks {
		if !disk.hasFailed && disk.ID == label.ID && (!label.IsBound() || label.Node == disk.Store) {
			if disk.State == "evacuating" {
				return diskJSON{}, errcode.New(errcode.Conflict,
					"%q is disk %d, which is being removed; 'fedstore disk remove --cancel %[2]d' keeps it", path, disk.ID)
			}
			return disk, nil
		}
	}
	if node == nil {
		storeName = disks[0].Store
	}
	diskID, err := s.assignDisk(ctx, path, storeName, node)
	if err != nil {
		return diskJSON{}, err
	}
	if node != nil && !slices.Contains(node.Disks, path) {
		if err := node.AddSpareDirectories(path); err != nil {
			return diskJSON{}, err
		}
		err := config.UpdateNode(configPath, func(current *config.Node) {
			if !slices.Contains(current.Disks, path) {
				current.Disks = append(current.Disks, path)
			}
		})
		if err != nil {
			return diskJSON{}, err
		}
	}
	err = s.waitUntilDone(ctx, func() (blocker, error) {
		// A working disk is "offline" while its site is away.
		disk, err = s.findStoreDisk(ctx, storeName, diskID)
		if err != nil || slices.Contains([]string{"up", "slow", "full", "offline"}, disk.State) {
			return blocker{}, err
		}
		if disk.State == "removed" {
			return blocker{}, errcode.New(errcode.Invalid, "%q is disk %d, which was removed; erase it first", path, diskID)
		}
		const format = "the store has not yet reported disk %d at %q; if this lasts, 'fedstore status' says why"
		return blocker{description: fmt.Sprintf(format, diskID, path)}, nil
	})
	return disk, err
}

// assignDisk labels the disk at path for storeName. Only with node, that store's configuration, does it
// take over a disk with fragments. It first refuses a disk that the store could not use.
func (s session) assignDisk(ctx context.Context, path, storeName string, node *config.Node) (uint64, error) {
	owner := disk.GetDiskOwner(s.Trust.GetRegistry(), &config.Node{Site: s.Principal.Site, Name: storeName})
	if node == nil {
		return disk.AssignDisk(path, owner, nil)
	}
	if !node.AllowSharedDevice {
		if _, err := os.Stat(path); err != nil {
			return 0, errcode.New(errcode.Invalid, "%w; mount the disk first", err)
		}
		if err := blockdevice.CheckPath(path, listLabelledDisks(node, path)); err != nil {
			return 0, fmt.Errorf("%w; use separate devices", err)
		}
	}
	if err := statedir.CreateDirectory(path); err != nil {
		return 0, errcode.New(errcode.Invalid, "%w", err)
	}
	// Root may write where the store cannot.
	storeUserID, isKnown := statedir.GetUserID(node.StateDirectories[0])
	diskUserID, _ := statedir.GetUserID(path)
	if os.Geteuid() == 0 && isKnown && storeUserID != 0 && diskUserID != storeUserID {
		return 0, errcode.New(errcode.Invalid,
			"%q belongs to user %d, but the store runs as user %d; change that with chown", path, diskUserID, storeUserID)
	}
	sites, err := s.getSites(ctx, s.Principal.Site)
	if err != nil {
		return 0, err
	}
	return disk.AssignDisk(path, owner, placement.ListDiskIDs(sites[0]))
}

// listLabelledDisks omits exceptPath, and empty mount points, which are on the device of their parent.
func listLabelledDisks(node *config.Node, exceptPath string) []string {
	return slices.DeleteFunc(slices.Clone(node.Disks), func(path string) bool {
		_, err := disklabel.Read(path)
		return err != nil || path == exceptPath
	})
}

func parseDiskID(text string) (uint64, error) {
	diskID, err := strconv.ParseUint(text, 10, 64)
	if err != nil || diskID == 0 {
		return 0, errcode.New(errcode.Invalid, "DISK_ID %q is not a positive decimal number; 'fedstore disk list' shows the IDs", text)
	}
	return diskID, nil
}

func (s session) changeDisk(ctx context.Context, diskID uint64, action pb.DiskAction) error {
	ctx, cancel := s.WithTimeout(ctx)
	defer cancel()
	_, err := pb.NewStorageMaintenanceClient(s.Core).ChangeDisk(ctx, &pb.ChangeDiskCommand{Site: s.Principal.Site, DiskId: diskID, Action: action})
	return err
}

func newDiskRemoveCommand(environment *command.Environment) *cobra.Command {
	var configPath string
	var isCancellation, isErased bool
	removeCommand := newCommand(environment, "remove DISK_ID", "Move the fragments off a disk, then forget it", cobra.ExactArgs(1),
		func(ctx context.Context, s session, arguments []string) error {
			diskID, err := parseDiskID(arguments[0])
			if err != nil {
				return err
			}
			if isCancellation {
				if err := s.changeDisk(ctx, diskID, pb.DiskAction_DISK_ACTION_CANCEL_EVACUATION); err != nil {
					return err
				}
				return s.PrintResult(map[string]string{"id": arguments[0]}, fmt.Sprintf("disk %d stays in use", diskID))
			}
			if err := s.requireStoreOfDisk(ctx, diskID, configPath); err != nil {
				return err
			}
			if err := s.removeDisk(ctx, diskID, configPath, isErased); err != nil {
				return err
			}
			return s.PrintResult(map[string]string{"id": arguments[0], "state": "removed"}, fmt.Sprintf("disk %d is removed and can be erased", diskID))
		})
	removeCommand.Flags().StringVar(&configPath, "config", "", configFlagUsage+", from which the disk's path is deleted")
	removeCommand.Flags().BoolVar(&isCancellation, "cancel", false, "stop a removal that has not finished")
	removeCommand.Flags().BoolVar(&isErased, "erased", false, erasedFlagUsage)
	removeCommand.MarkFlagsMutuallyExclusive("cancel", "erased")
	return removeCommand
}

func (s session) attestErasure(ctx context.Context, diskID uint64) error {
	ctx, cancel := s.WithTimeout(ctx)
	defer cancel()
	_, err := pb.NewStorageMaintenanceClient(s.Core).ChangeDisk(ctx,
		&pb.ChangeDiskCommand{Site: s.Principal.Site, DiskId: diskID, IsErased: true})
	return err
}

// getOfflineStoreBlocker describes the wait for the deletions on an emptied disk, which isErased ends.
func (s session) getOfflineStoreBlocker(ctx context.Context, disk diskJSON, isErased bool) (blocker, error) {
	if isErased {
		// A conflict means that the store has returned.
		if err := s.attestErasure(ctx, disk.ID); err != nil && errcode.Get(err) != errcode.Conflict {
			return blocker{}, err
		}
	}
	const format = "%s is offline, and has yet to delete the old fragments of disk %d; start it, " +
		"run 'fedstore node declare-lost %[1]s', or erase the disk and add --erased"
	return blocker{description: fmt.Sprintf(format, disk.Store, disk.ID)}, nil
}

// requireStoreOfDisk fails if configPath is set, and another store than that one has the disk.
func (s session) requireStoreOfDisk(ctx context.Context, diskID uint64, configPath string) error {
	if configPath == "" {
		return nil
	}
	node, err := s.loadStoreConfig(configPath)
	if err != nil {
		return err
	}
	own, err := s.findStoreDisk(ctx, node.Name, diskID)
	if err != nil {
		return err
	}
	disk, err := s.findDisk(ctx, diskID)
	isWorking := disk.State != "removed" && !disk.hasFailed && disk.isStoreOnline
	if err != nil || disk.ID == 0 || disk.Store == node.Name || own.ID != 0 && !isWorking {
		return err
	}
	return errcode.New(errcode.Invalid, "disk %d is at store %s, but %q configures store %s; give the configuration of the disk's store",
		diskID, disk.Store, configPath, node.Name)
}

// removeDisk returns once the core has forgotten the disk. It then deletes the disk's path from
// the configuration at configPath, if any, unless another disk has it or it is the last.
func (s session) removeDisk(ctx context.Context, diskID uint64, configPath string, isErased bool) error {
	initial, err := s.findDisk(ctx, diskID)
	if err == nil {
		err = s.changeDisk(ctx, diskID, pb.DiskAction_DISK_ACTION_EVACUATE)
	}
	if err != nil {
		return err
	}
	err = s.waitUntilDone(ctx, func() (blocker, error) {
		disk, err := s.findDisk(ctx, diskID)
		if err != nil || disk.State == "removed" {
			return blocker{}, err
		}
		if disk.State != "evacuating" {
			return blocker{}, errcode.New(errcode.Conflict, "the removal of disk %d was cancelled", diskID)
		}
		if disk.UsedBytes == 0 && !disk.hasFailed {
			status, err := s.getStatus(ctx)
			if restore := status.GetRestore(); err != nil || restore != nil && !restore.IsReleased {
				return blocker{description: stripestate.NewUnreleasedError(restore.GetRestoreId()).Error()}, err
			}
			if !disk.isStoreOnline {
				return s.getOfflineStoreBlocker(ctx, disk, isErased)
			}
		}
		return newFragmentBlocker(fmt.Sprint("disk ", diskID), disk.UsedBytes, disk.Site, disk.siteState), nil
	})
	if err == nil && isErased {
		err = s.attestErasure(ctx, diskID)
	}
	if err != nil {
		return err
	}
	emptied, err := s.findEmptiedStore(ctx, diskID)
	switch {
	case err != nil:
	case configPath != "" && emptied.isFound:
		err = s.unconfigureLastDisk(ctx, diskID, configPath)
	case configPath != "":
		err = s.unconfigureDisk(ctx, diskID, configPath)
	case emptied.isFound && !isErased:
		err = s.waitForResealing(ctx, diskID, emptied.store)
	case emptied.isOnline:
		err = timing.Sleep(ctx, resealingDelay)
	}
	if err != nil || isErased {
		return err
	}
	path, err := s.findRemovedDiskPath(ctx, diskID)
	if path != "" {
		timeout := resealingDelay
		if configPath != "" {
			timeout = max(timeout, s.Timeout) // The stopped nodes are resealed, so a remaining share is that of a running one.
		}
		err = waitForSecretErasure(ctx, diskID, path, timeout)
	} else if err == nil && !emptied.isFound && initial.isStoreOnline && !initial.hasFailed {
		err = timing.Sleep(ctx, resealingDelay) // Only the nodes of the disk's machine can erase their shares.
	}
	if err != nil {
		return err
	}
	return s.refuseMatchingShares(ctx, diskID, configPath)
}

// unconfigureLastDisk is unconfigureDisk for a store's last working disk, and waits for the running nodes to reseal.
func (s session) unconfigureLastDisk(ctx context.Context, diskID uint64, configPath string) error {
	requireAnswers := func() error { return s.refuseHungNodes(ctx, diskID, configPath) }
	// A repetition can read the disk's share of a stopped node only while the configuration has the disk.
	if err := requireAnswers(); err != nil {
		return err
	}
	if err := s.unconfigureDisk(ctx, diskID, configPath); err != nil {
		return err
	}
	if err := waitWhileNodesReseal(ctx, requireAnswers); err != nil {
		return err
	}
	node, err := s.loadStoreConfig(configPath)
	if err != nil {
		return err
	}
	return node.SealAllStoppedNodes() // A node may have stopped before it resealed, also in an earlier run.
}

// unconfigureDisk ends the use of a removed disk by the nodes beside configPath.
func (s session) unconfigureDisk(ctx context.Context, diskID uint64, configPath string) error {
	node, err := s.loadStoreConfig(configPath)
	if err == nil {
		err = s.markRemovedDisks(ctx, node)
	}
	if err != nil {
		return err
	}
	removed, err := s.findStoreDisk(ctx, node.Name, diskID)
	if err != nil {
		return err
	}
	disks, err := s.listDisks(ctx, s.Principal.Site)
	if err != nil || removed.ID == 0 {
		return err
	}
	removedPath := findUnusedPath(node, removed, disks)
	if removedPath == "" {
		return nil
	}
	// A disk that fails or hangs must still leave the configuration.
	if err := runOnDisk(removedPath, diskID, func() error { return node.EraseForeignShares(removedPath) }); err != nil {
		s.PrintMessage("Disk %d may still hold key shares of another machine's nodes, so erase it: %v", diskID, err)
	}
	return node.RemoveDisk(removedPath)
}

// emptiedStore is a store without a working disk. The nodes beside it must stop relying on the shares on its disks.
type emptiedStore struct {
	store             *pb.StorageStore
	isFound, isOnline bool
}

// findEmptiedStore looks among the stores from which diskID was removed, and prefers one that is online.
func (s session) findEmptiedStore(ctx context.Context, diskID uint64) (emptied emptiedStore, _ error) {
	sites, err := s.getSites(ctx, s.Principal.Site)
	if err != nil {
		return emptied, err
	}
	isWorking := func(disk *pb.StorageDisk) bool { return !disk.Failed }
	for _, store := range sites[0].Stores {
		if !emptied.isOnline && placement.IsDiskRemoved(store, diskID) && !slices.ContainsFunc(store.Disks, isWorking) {
			emptied = emptiedStore{store: store, isFound: true, isOnline: placement.IsStoreOnline(sites[0], store)}
		}
	}
	return emptied, nil
}

// runOnDisk runs call only if the disk at path has a readable label with diskID.
func runOnDisk(path string, diskID uint64, call func() error) error {
	return diskguard.Directory{Path: path, IsOptional: true}.RunCall(func() error {
		if label, err := disklabel.Read(path); err == nil && label.ID == diskID {
			return call()
		}
		return nil
	})
}

// findUnusedPath returns the path of removed in the store node, or "" if another of disks has it. It prefers the
// labels, because a stopped store has not reported that its disks have changed paths.
func findUnusedPath(node *config.Node, removed diskJSON, disks []diskJSON) string {
	var occupantID uint64
	for _, path := range node.Disks {
		label, err := diskguard.CallIn(diskguard.Directory{Path: path, IsOptional: true},
			func() (disklabel.Label, error) { return disklabel.Read(path) })
		if err == nil && label.ID == removed.ID {
			return path
		}
		if err == nil && path == removed.Path {
			occupantID = label.ID
		}
	}
	if slices.ContainsFunc(disks, func(disk diskJSON) bool {
		return disk.Store == removed.Store && (disk.Path == removed.Path || disk.ID == occupantID)
	}) {
		return ""
	}
	return removed.Path
}

func newDiskReplaceCommand(environment *command.Environment) *cobra.Command {
	var configPath string
	var isErased bool
	replaceCommand := newCommand(environment, "replace DISK_ID [PATH]", "Add the disk at PATH, by default the old disk's path, and remove the old disk", cobra.RangeArgs(1, 2),
		func(ctx context.Context, s session, arguments []string) error {
			diskID, err := parseDiskID(arguments[0])
			if err != nil {
				return err
			}
			old, err := s.findDisk(ctx, diskID)
			if err != nil {
				return err
			}
			if old.ID == 0 {
				return errcode.New(errcode.NotFound, "site %s has no disk %d; 'fedstore disk list' shows the IDs", s.Principal.Site, diskID)
			}
			added, err := s.addDisk(ctx, append(arguments, old.Path)[1], configPath, old.Store)
			if err != nil {
				return err
			}
			if added.ID == diskID {
				return errcode.New(errcode.Invalid, "%q still is disk %d: mount the new disk there, or name its PATH", added.Path, diskID)
			}
			if err := s.removeDisk(ctx, diskID, configPath, isErased); err != nil {
				return err
			}
			if added, err = s.findDisk(ctx, added.ID); err != nil {
				return err
			}
			return s.printDisk(added)
		})
	replaceCommand.Flags().StringVar(&configPath, "config", "", configFlagUsage+"; needed for a new PATH")
	replaceCommand.Flags().BoolVar(&isErased, "erased", false, erasedFlagUsage)
	return replaceCommand
}
