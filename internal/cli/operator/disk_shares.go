package operator

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/diskguard"
	"github.com/fedstore/fedstore/internal/base/disklabel"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// nodeAnswerTimeout is the silence after which a node of the profile's own site counts as stopped.
const nodeAnswerTimeout = 10 * time.Second

// waitForResealing waits while the emptied store marks its disks, and the nodes beside it stop relying on their shares.
// Only the configurations tell which nodes those are, so it fails unless the store, the core and every gateway run.
func (s session) waitForResealing(ctx context.Context, diskID uint64, store *pb.StorageStore) error {
	callCtx, cancel := s.WithTimeout(ctx)
	defer cancel()
	registry, err := pb.NewMembershipClient(s.Core).GetDirectory(callCtx, &pb.GetDirectoryRequest{})
	if err != nil {
		return err
	}
	site := membership.FindSite(registry, s.Principal.Site)
	storeTarget := transport.GetStoreTarget(&pb.Group{Site: s.Principal.Site, Store: store.Name, StoreAddress: store.Address})
	return waitWhileNodesReseal(ctx, func() error {
		for _, target := range append([]transport.Target{storeTarget, transport.GetCoreTarget(site)}, transport.GetGatewayTargets(site)...) {
			if !s.isNodeRunning(ctx, target) {
				return errcode.New(errcode.Unavailable, "disk %d holds no fragment, but do not erase it yet: %s does not answer, "+
					"so the site's keys may still rely on it; start that node and repeat this command, or add --config on the "+
					"store's machine, or --erased if the disk is already gone", diskID, target)
			}
		}
		return nil
	})
}

// waitWhileNodesReseal waits until running nodes have noticed the marks. It calls requireAnswers before and afterwards.
func waitWhileNodesReseal(ctx context.Context, requireAnswers func() error) error {
	if err := requireAnswers(); err != nil {
		return err
	}
	if err := timing.Sleep(ctx, resealingDelay); err != nil {
		return err
	}
	return requireAnswers()
}

// refuseHungNodes fails for a node beside configPath that has its port but does not answer. Neither that node nor this
// process can replace its sealing key.
func (s session) refuseHungNodes(ctx context.Context, diskID uint64, configPath string) error {
	store, err := s.loadStoreConfig(configPath)
	if err != nil {
		return err
	}
	nodes, err := store.ListSiteNodes()
	for _, node := range nodes {
		target := transport.Target{Address: node.AdvertiseAddress, Peer: principal.Principal{Site: node.Site, Role: node.Role}}
		// A concurrent removal holds the port of a stopped node for a moment.
		if len(node.SpareDirectories) > 0 && s.isListening(ctx, node) && !s.isNodeRunning(ctx, target) && s.isListening(ctx, node) {
			return errcode.New(errcode.Unavailable, "disk %d holds no fragment, but do not erase it yet: %s runs but does not "+
				"answer, so the site's keys may still rely on it; resume or stop that node, and repeat this command", diskID, target)
		}
	}
	return err
}

func (s session) isListening(ctx context.Context, node *config.Node) bool {
	ctx, cancel := context.WithTimeout(ctx, nodeAnswerTimeout)
	defer cancel()
	connection, err := s.Host.Dial(ctx, node.ListenAddress)
	if err == nil {
		defer connection.Close()
	}
	return err == nil || os.IsTimeout(err) // The backlog of a paused process fills up.
}

func (s session) isNodeRunning(ctx context.Context, target transport.Target) bool {
	if target.Address == "" {
		return false // A lost store.
	}
	ctx, cancel := context.WithTimeout(ctx, nodeAnswerTimeout)
	defer cancel()
	connection, err := s.Dialer.GetConnection(target, "")
	if err == nil {
		_, err = pb.NewNodeReporterClient(connection).GetNodeReport(ctx, &pb.Empty{})
	}
	return err == nil
}

// markRemovedDisks marks the removed disks that the store node still has configured, since a stopped store marks none.
func (s session) markRemovedDisks(ctx context.Context, node *config.Node) error {
	sites, err := s.getSites(ctx, s.Principal.Site)
	if err != nil {
		return err
	}
	for _, store := range sites[0].Stores {
		if store.Name != node.Name {
			continue
		}
		for _, path := range node.Disks {
			err := diskguard.Directory{Path: path, IsOptional: true}.RunCall(func() error {
				label, err := disklabel.Read(path)
				if err == nil && placement.IsDiskRemoved(store, label.ID) && (!label.IsBound() || label.Node == node.Name) {
					return disklabel.SetRemoved(path, true)
				}
				return nil
			})
			if err != nil { // The nodes already do without a disk that takes no write.
				s.PrintMessage("If the disk at %q is removed, unmount it while this machine's nodes run; it cannot be marked: %v", path, err)
			}
		}
	}
	return nil
}

// refuseMatchingShares fails if the removed disk is mounted on this machine, and it and another disk keep shares of
// one sealing key that cannot be erased.
func (s session) refuseMatchingShares(ctx context.Context, diskID uint64, configPath string) error {
	paths, err := s.listDiskPaths(ctx, diskID, configPath)
	if err != nil {
		return err
	}
	type diskShares struct {
		diskID uint64
		names  []string
	}
	var ownNames []string
	otherPathByName := map[string]string{}
	for _, path := range paths {
		// A hung disk shows no share, and a metadata disk has no label.
		found, _ := diskguard.CallIn(diskguard.Directory{Path: path, IsOptional: true}, func() (diskShares, error) {
			label, _ := disklabel.Read(path)
			return diskShares{label.ID, statedir.ListDiskSecrets(path).UnerasableShares}, nil
		})
		for _, name := range found.names {
			if found.diskID == diskID {
				ownNames = append(ownNames, name)
			} else {
				otherPathByName[name] = path
			}
		}
	}
	for _, name := range ownNames {
		if otherPath, isShared := otherPathByName[name]; isShared {
			return errcode.New(errcode.Conflict, "disk %d is out of use, but it and the disk at %q are read-only, and together "+
				"yield the keys of this machine's nodes; destroy it, and run 'fedstore disk remove %[1]d --erased'", diskID, otherPath)
		}
	}
	return nil
}

// listDiskPaths returns the present and former disk paths of the stores from which diskID was removed, and the
// metadata disks of the configuration at configPath, if any.
func (s session) listDiskPaths(ctx context.Context, diskID uint64, configPath string) (paths []string, _ error) {
	sites, err := s.getSites(ctx, s.Principal.Site)
	if err != nil {
		return nil, err
	}
	for _, store := range sites[0].Stores {
		if placement.IsDiskRemoved(store, diskID) {
			for _, disk := range slices.Concat(store.Disks, store.RemovedDisks) {
				paths = append(paths, disk.Path)
			}
		}
	}
	if configPath != "" {
		node, err := s.loadStoreConfig(configPath)
		if err != nil {
			return nil, err
		}
		for _, directory := range node.StateDirectories {
			paths = append(paths, filepath.Dir(directory))
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths), nil
}
