package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

const (
	maxVoterCount       = 7
	minDurableSiteCount = 5
)

// Start creates a federation from topology, or restarts the one in the directory, in which case it
// ignores its arguments. It returns when the federation is ready for writes.
func (f *Federation) Start(ctx context.Context, topology Topology, publishRoot string) error {
	current, err := f.loadState()
	if errcode.Get(err) == errcode.NotFound {
		return f.createFederation(ctx, topology, publishRoot)
	} else if err != nil {
		return err
	}
	if !current.Complete {
		return fmt.Errorf("set-up of the simulation in %q was interrupted; run 'fedstore sim down' and delete the directory", f.Directory)
	}
	if err := f.startNetwork(ctx, current); err != nil {
		return err
	}
	for _, site := range current.getLiveSites() {
		if err := f.StartTarget(ctx, site); err != nil {
			return err
		}
	}
	return f.waitUntilReady(ctx, current, 0)
}

func (f *Federation) createFederation(ctx context.Context, topology Topology, publishRoot string) (err error) {
	current, err := f.createState(topology, publishRoot)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go f.cancelOnExit(ctx, cancel)
	defer func() {
		if err != nil {
			err = errors.Join(fmt.Errorf("%w (logs are in %q)", errors.Join(err, context.Cause(ctx)), f.getPath("logs")), f.Stop(context.WithoutCancel(ctx)))
		}
	}()
	if err := f.startNetwork(ctx, current); err != nil {
		return err
	}
	founder := topology.Sites[0].Name
	if err := f.initializeSite(ctx, current, founder); err != nil {
		return err
	}
	members := &memberList{sites: []string{founder}}
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return f.enrollUserAndAgent(groupCtx, current, founder) })
	for _, site := range topology.Sites[1:] {
		group.Go(func() error { return f.joinSite(groupCtx, current, site.Name, founder, members) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if err := f.waitUntilReady(ctx, current, len(topology.Sites)); err != nil {
		return err
	}
	_, err = f.updateState(func(current *state) error {
		current.Complete = true
		return nil
	})
	return err
}

func (f *Federation) createState(topology Topology, publishRoot string) (*state, error) {
	if err := topology.validateSettings(); err != nil {
		return nil, errcode.New(errcode.Invalid, "topology: %w", err)
	}
	if topology.Packets != nil && os.Geteuid() != 0 {
		return nil, errcode.New(errcode.Invalid, "topology: packet-level links need root")
	}
	if f.Backend == nil {
		if err := topology.checkDescriptorLimit(getDescriptorLimit()); err != nil {
			return nil, err
		}
	}
	publishRoot, err := filepath.Abs(publishRoot)
	if err != nil {
		return nil, err
	}
	if info, err := os.Stat(publishRoot); err != nil || !info.IsDir() {
		return nil, errcode.New(errcode.Invalid, "publish root %q is not a directory", publishRoot)
	}
	if entries, err := os.ReadDir(f.Directory); len(entries) > 0 || (err != nil && !errors.Is(err, fs.ErrNotExist)) {
		return nil, errcode.New(errcode.Invalid, "%q is neither a simulation nor an empty directory", f.Directory)
	}
	for _, name := range []string{"logs", "run", "profiles"} {
		if err := os.MkdirAll(f.getPath(name), 0o700); err != nil {
			return nil, err
		}
	}
	current := &state{FormatVersion: stateFormatVersion, PublishRoot: publishRoot, Topology: topology, DiskIDs: map[string]string{}}
	if f.Backend != nil {
		current.Subnet = cmp.Or(f.Subnet, "127.0.1")
		return current, f.saveState(current)
	}
	// A subnet is free if its control address is.
	for attempt := 0; ; attempt++ {
		current.Subnet = cmp.Or(f.Subnet, fmt.Sprintf("127.%d.%d", 1+rand.IntN(254), rand.IntN(256)))
		listener, err := net.Listen("tcp", current.getControlAddress())
		if err == nil {
			return current, errors.Join(listener.Close(), f.saveState(current))
		} else if attempt == 10 {
			return nil, fmt.Errorf("the simulator needs Linux's 127.0.0.0/8 loopback addresses: %w", err)
		}
	}
}

func (f *Federation) startNetwork(ctx context.Context, current *state) error {
	if f.Backend == nil {
		if err := f.startProcess(networkProcess, "sim", "network", "--dir", f.Directory); err != nil {
			return err
		}
	}
	return RetryUntilSuccess(ctx, func() error {
		_, err := f.syncNetwork(current)
		return err
	})
}

// getLiveSites returns the names of the sites that have not been destroyed.
func (s *state) getLiveSites() []string {
	var names []string
	for _, site := range s.Topology.Sites {
		if !slices.Contains(s.Destroyed, site.Name) {
			names = append(names, site.Name)
		}
	}
	return names
}

// Health is the part of the output of 'fedstore status' that the simulator and benchmarks read.
type Health struct {
	FederationVersion  int            `json:"federation_version"`
	Voters             []string       `json:"voters"`
	KeyHolders         []string       `json:"key_holders"`
	Leaders            map[string]int `json:"leaders"`
	DurableWritesReady bool           `json:"durable_writes_ready"`
	Sites              []struct {
		Name      string `json:"name"`
		State     string `json:"state"`
		DiskCount int    `json:"disk_count"`
	} `json:"sites"`
	Stripes struct {
		Total       int `json:"total"`
		Degraded    int `json:"degraded"`
		Unreadable  int `json:"unreadable"`
		Reserved    int `json:"reserved"`
		Unconfirmed int `json:"unconfirmed"`
	} `json:"stripes"`
	Repair struct {
		PendingGroupCount int    `json:"pending_group_count"`
		RemainingBytes    uint64 `json:"remaining_bytes"`
	} `json:"repair"`
}

// GetHealth runs 'fedstore status' as site's administrator.
func (f *Federation) GetHealth(ctx context.Context, site string) (health Health, err error) {
	return health, f.RunJSON(ctx, f.GetAdminProfile(site), &health, "status")
}

// waitUntilReady waits until the core has leaders and, where enough sites run, accepts durable
// writes. The first newSiteCount sites must also be up, hold key shares and have all their disks.
func (f *Federation) waitUntilReady(ctx context.Context, current *state, newSiteCount int) error {
	liveSites := current.getLiveSites()
	if len(liveSites) == 0 {
		return fmt.Errorf("every site of the simulation in %q has been destroyed", f.Directory)
	}
	return RetryUntilSuccess(ctx, func() error {
		health, err := f.GetHealth(ctx, liveSites[0])
		if err != nil {
			return err
		}
		// After a site's destruction, durable writes may be refused until it has been declared lost.
		isDurable := len(liveSites) >= minDurableSiteCount && len(current.Destroyed) == 0
		if len(health.Leaders) == 0 || len(health.Voters) < min(newSiteCount, maxVoterCount) || (isDurable && !health.DurableWritesReady) {
			return fmt.Errorf("the federation is not ready: voters %v, leaders %v, durable writes ready %t", health.Voters, health.Leaders, health.DurableWritesReady)
		}
		if count := health.Stripes.Unconfirmed; count > 0 {
			return fmt.Errorf("%d stripes have a group on an unconfirmed disk", count)
		}
		diskCounts := map[string]int{}
		for _, site := range health.Sites {
			if site.State == "up" {
				diskCounts[site.Name] = site.DiskCount
			}
		}
		for _, site := range current.Topology.Sites[:newSiteCount] {
			if diskCounts[site.Name] < site.getDiskCount() {
				return fmt.Errorf("site %s has %d of %d disks up", site.Name, diskCounts[site.Name], site.getDiskCount())
			}
			if isDurable && !slices.Contains(health.KeyHolders, site.Name) {
				return fmt.Errorf("site %s holds no key share", site.Name)
			}
		}
		return nil
	})
}
