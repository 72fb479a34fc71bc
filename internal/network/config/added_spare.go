package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/network/identity"
)

// ListSiteNodes returns the cores, gateways and stores of the site of n whose configuration is beside that of n,
// including n. It skips a file that is no valid configuration.
func (n *Node) ListSiteNodes() (nodes []*Node, _ error) {
	entries, err := os.ReadDir(filepath.Dir(n.Path))
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".toml" {
			continue
		}
		node, err := LoadNode(filepath.Join(filepath.Dir(n.Path), entry.Name()))
		if err == nil && node.Site == n.Site && node.Role.IsSiteNode() {
			nodes = append(nodes, node)
		}
	}
	return nodes, err
}

// AddSpareDirectories adds a directory on diskPath to the spare_directories of each of ListSiteNodes that has
// one on a disk of the store n, so that replacing all those disks leaves no node without a spare.
func (n *Node) AddSpareDirectories(diskPath string) error {
	nodes, err := n.ListSiteNodes()
	if err != nil {
		return err
	}
	isOnStoreDisk := func(directory string) bool { return slices.Contains(n.Disks, filepath.Dir(directory)) }
	isOnNewDisk := func(directory string) bool { return filepath.Dir(directory) == diskPath }
	for _, node := range nodes {
		index := slices.IndexFunc(node.SpareDirectories, isOnStoreDisk)
		if index < 0 || slices.ContainsFunc(slices.Concat(node.StateDirectories, node.SpareDirectories), isOnNewDisk) {
			continue
		}
		spare := filepath.Join(diskPath, filepath.Base(node.SpareDirectories[index]))
		err := UpdateNode(node.Path, func(current *Node) {
			if !slices.Contains(current.SpareDirectories, spare) {
				current.SpareDirectories = append(current.SpareDirectories, spare)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// RemoveDisk deletes diskPath from the disks of the store n, and its spares from ListSiteNodes. The last disk and its
// spares stay, since AddSpareDirectories needs them. Concurrent calls agree on which that is.
func (n *Node) RemoveDisk(diskPath string) error {
	var isLast bool
	err := UpdateNode(n.Path, func(current *Node) {
		if isLast = slices.Equal(current.Disks, []string{diskPath}); !isLast {
			current.Disks = slices.DeleteFunc(current.Disks, func(path string) bool { return path == diskPath })
		}
	})
	switch {
	case err != nil:
		return err
	case isLast:
		return n.SealStoppedNodes(diskPath)
	default:
		return n.RemoveSpareDirectories(diskPath)
	}
}

// RemoveSpareDirectories undoes AddSpareDirectories, so that no later file system at diskPath receives keys,
// and the present one keeps no share of a sealing key.
func (n *Node) RemoveSpareDirectories(diskPath string) error {
	return n.resealWithoutDisk(diskPath, func(node *Node) error {
		return UpdateNode(node.Path, func(current *Node) {
			current.SpareDirectories = slices.DeleteFunc(current.SpareDirectories, func(directory string) bool {
				return filepath.Dir(directory) == diskPath
			})
		})
	})
}

// SealStoppedNodes replaces the sealing keys of the stopped nodes that have a spare on diskPath, a disk that stays
// configured but is marked as removed.
func (n *Node) SealStoppedNodes(diskPath string) error {
	return n.resealWithoutDisk(diskPath, func(*Node) error { return nil })
}

// SealAllStoppedNodes makes the sealing keys of the stopped nodes among ListSiteNodes independent of the spares that
// left their configurations while they ran.
func (n *Node) SealAllStoppedNodes() error {
	nodes, err := n.ListSiteNodes()
	for _, node := range nodes {
		if len(node.SpareDirectories) > 0 {
			err = errors.Join(err, n.sealIfStopped(node.Path, node.OpenState()))
		}
	}
	return err
}

// resealWithoutDisk calls removeSpare and then sealIfStopped for each of ListSiteNodes that has a spare on diskPath.
func (n *Node) resealWithoutDisk(diskPath string, removeSpare func(*Node) error) error {
	nodes, err := n.ListSiteNodes()
	if err != nil {
		return err
	}
	isOnDisk := func(directory string) bool { return filepath.Dir(directory) == diskPath }
	for _, node := range nodes {
		if !slices.ContainsFunc(node.SpareDirectories, isOnDisk) {
			continue
		}
		// This loads the sealing key while the disk's share can be read. sealIfStopped handles a failure.
		state := node.OpenState()
		_, _ = identity.LoadCredentials(state)
		err := removeSpare(node)
		if err == nil {
			err = n.sealIfStopped(node.Path, state)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// EraseForeignShares erases the shares on diskPath of nodes other than ListSiteNodes. A disk that has moved from
// another machine has them, and their nodes cannot reach it.
func (n *Node) EraseForeignShares(diskPath string) error {
	nodes, err := n.ListSiteNodes()
	if err != nil {
		return err
	}
	entries, err := os.ReadDir(diskPath)
	for _, entry := range entries {
		directory := filepath.Join(diskPath, entry.Name())
		isOwner := func(node *Node) bool {
			return slices.Contains(slices.Concat(node.StateDirectories, node.SpareDirectories), directory)
		}
		// Only root may read lost+found.
		if entry.IsDir() && entry.Name() != "lost+found" && !slices.ContainsFunc(nodes, isOwner) {
			err = errors.Join(err, statedir.EraseAllShares(directory))
		}
	}
	return err
}

// sealIfStopped replaces the sealing key of the node at configPath, and erases the shares in the spares that have
// left that file. It leaves this to a node that is running, or whose state this process cannot read.
func (n *Node) sealIfStopped(configPath string, state *statedir.Store) error {
	lock, err := statedir.LockDirectory(filepath.Dir(configPath))
	if err != nil {
		return err
	}
	defer lock.Close()
	node, err := LoadNode(configPath)
	if err != nil {
		return err
	}
	if trust, err := identity.LoadTrust(state); err != nil || !node.CanSealState(trust.GetRegistry()) {
		return nil
	}
	listener, err := n.Host.Listen(node.ListenAddress) // The port excludes the node from its state.
	if err != nil {
		return nil
	}
	defer listener.Close()
	state.SetSpares(node.SpareDirectories)
	if _, err := state.Seal(false); err != nil {
		return fmt.Errorf("replace the sealing key of the stopped %s; start it before you erase the disk: %w", node.Role, err)
	}
	return nil
}
