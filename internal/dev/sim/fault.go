package sim

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/dev/sim/wan"
)

// target is a site with all its processes, or one process.
type target struct {
	site  string
	roles []string
}

func (t target) getProcessNames() []string {
	var names []string
	for _, role := range t.roles {
		names = append(names, getProcessName(t.site, role))
	}
	return names
}

func (f *Federation) resolveTarget(name string) (target, error) {
	current, err := f.loadState()
	if err != nil {
		return target{}, err
	}
	if current.Topology.findSite(name) >= 0 {
		return target{name, nodeRoles}, nil
	}
	for _, site := range current.Topology.Sites {
		for _, role := range nodeRoles {
			if name == getProcessName(site.Name, role) {
				return target{site.Name, []string{role}}, nil
			}
		}
	}
	return target{}, errcode.New(errcode.NotFound, "the simulation has no site or process %q", name)
}

// KillTarget ends a site or a process with SIGKILL.
func (f *Federation) KillTarget(ctx context.Context, name string) error {
	resolved, err := f.resolveTarget(name)
	if err != nil {
		return err
	}
	return f.killProcesses(ctx, resolved.getProcessNames())
}

// StartTarget starts those processes of a site or process name that are not running.
func (f *Federation) StartTarget(_ context.Context, name string) error {
	resolved, err := f.resolveTarget(name)
	for _, role := range resolved.roles {
		err = errors.Join(err, f.startNode(resolved.site, role))
	}
	return err
}

// PauseTarget suspends a site or a process; its connections stay open and silent.
func (f *Federation) PauseTarget(_ context.Context, name string) error {
	resolved, err := f.resolveTarget(name)
	f.signalProcesses(pauseSignal, resolved.getProcessNames())
	return err
}

// ResumeTarget continues a paused site or process.
func (f *Federation) ResumeTarget(_ context.Context, name string) error {
	resolved, err := f.resolveTarget(name)
	f.signalProcesses(resumeSignal, resolved.getProcessNames())
	return err
}

// DestroyTarget kills a site or a process and erases what it stored.
func (f *Federation) DestroyTarget(ctx context.Context, name string) error {
	resolved, err := f.resolveTarget(name)
	if err != nil {
		return err
	}
	if err := f.killProcesses(ctx, resolved.getProcessNames()); err != nil {
		return err
	}
	isSite := len(resolved.roles) > 1
	current, err := f.updateState(func(current *state) error {
		if isSite && !slices.Contains(current.Destroyed, name) {
			current.Destroyed = append(current.Destroyed, name)
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, disk := range f.getDisks(current, resolved.site) {
		switch {
		case isSite || (resolved.roles[0] == "store" && disk.Holds == HoldsFragments):
			err = errors.Join(err, eraseDirectory(disk.Path))
		case disk.Holds == HoldsMetadata:
			err = errors.Join(err, eraseDirectory(filepath.Join(disk.Path, resolved.roles[0])))
		}
	}
	return err
}

// WipeDisk erases one disk under the running nodes and leaves an empty mount point.
func (f *Federation) WipeDisk(site, diskID string) error {
	current, err := f.loadState()
	if err != nil {
		return err
	}
	if err := current.requireSite(site); err != nil {
		return err
	}
	for _, disk := range f.getDisks(current, site) {
		if disk.ID == diskID {
			return eraseDirectory(disk.Path)
		}
	}
	return errcode.New(errcode.NotFound, "site %s has no disk %q; 'fedstore sim status' lists them", site, diskID)
}

// eraseDirectory replaces path with an empty directory. It truncates the files, so that their
// content is lost also to a process that holds them open.
func eraseDirectory(path string) error {
	erased := path + ".erased"
	if err := os.Rename(path, erased); err != nil {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if errors.Is(err, syscall.EBUSY) {
			return eraseFiles(path) // It is a mount point.
		}
		return fmt.Errorf("erase disk: %w", err)
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return eraseFiles(erased)
}

// eraseFiles removes the directory erased, or only its content if it is a mount point.
func eraseFiles(erased string) error {
	// A node that holds a directory open can still create files in it.
	ctx, cancel := context.WithTimeout(context.Background(), 500*pollInterval)
	defer cancel()
	return RetryUntilSuccess(ctx, func() error {
		_ = filepath.WalkDir(erased, func(filePath string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				_ = os.Truncate(filePath, 0)
			}
			return nil
		})
		if err := os.RemoveAll(erased); !errors.Is(err, syscall.EBUSY) {
			return err
		}
		return nil
	})
}

// Partition is a set of cut paths.
type Partition struct {
	Sites []string
	// Others are the sites that Sites cannot reach; empty means all the rest.
	Others []string
	// OneWay cuts only what Sites send.
	OneWay bool
	// CutsRelays also keeps the cores of Sites and Others from connecting through any third core.
	CutsRelays bool
}

// AddPartition cuts links silently, in addition to earlier partitions.
func (f *Federation) AddPartition(partition Partition) error {
	return f.updateNetwork(func(current *state) error {
		for _, site := range slices.Concat(partition.Sites, partition.Others) {
			if err := current.requireSite(site); err != nil {
				return err
			}
		}
		if partition.CutsRelays {
			current.UnrelayedSites = slices.Concat(current.UnrelayedSites, partition.Sites, partition.Others)
		}
		for _, other := range current.Topology.Sites {
			isSelected := len(partition.Others) == 0 || slices.Contains(partition.Others, other.Name)
			if !isSelected || slices.Contains(partition.Sites, other.Name) {
				continue
			}
			for _, site := range partition.Sites {
				current.Cuts = append(current.Cuts, wan.Path{From: site, To: other.Name})
				if !partition.OneWay {
					current.Cuts = append(current.Cuts, wan.Path{From: other.Name, To: site})
				}
			}
		}
		return nil
	})
}

// HealPartitions lifts every cut.
func (f *Federation) HealPartitions() error {
	return f.updateNetwork(func(current *state) error {
		current.Cuts, current.UnrelayedSites = nil, nil
		return nil
	})
}

// SetLinkRate changes the rate of site's link in both directions; 0 is unshaped.
func (f *Federation) SetLinkRate(site string, linkMbit float64) error {
	if err := validateAmount("link rate", &linkMbit); err != nil {
		return errcode.New(errcode.Invalid, "%w", err)
	}
	return f.updateNetwork(func(current *state) error {
		if err := current.requireSite(site); err != nil {
			return err
		}
		current.Topology.Sites[current.Topology.findSite(site)].LinkMbit = &linkMbit
		return nil
	})
}
