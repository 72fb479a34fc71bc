// Package consensus replicates the metadata state machines of a federation, one Raft group each,
// on the cores of all sites.
//
// A proposal that returns a result is on the disks of a majority of its group's voters. It is
// applied at most once, and after the proposals that its node accepted earlier. A read that
// follows WaitLinearizable sees every proposal that returned before that call. No order depends
// on a clock. Groups are independent: a backlog in one does not delay the access group.
//
// Package protocol makes the decisions and package raftstore keeps the data. This package connects
// them to goroutines, time and gRPC.
package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
	"github.com/fedstore/fedstore/internal/consensus/raftstore"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const (
	// MaxCommandSize bounds one command, in bytes.
	MaxCommandSize = protocol.MaxCommandSize
	// MaxRequestIDSize bounds Proposal.RequestID, in bytes.
	MaxRequestIDSize = 1024

	defaultCacheBytes       = 512 << 20
	maxCacheGrowthBytes     = 8 << 30
	cacheResizeInterval     = 30 * time.Second
	defaultRetainedLogBytes = 32 << 20
)

// Config describes a site's replica.
type Config struct {
	Site   string
	SiteID uint32
	// Directories has one directory per metadata disk. Each holds a full copy, in "raft".
	Directories []string
	// SpareDirectories are on the site's other disks. One holds a copy while a metadata disk is out.
	SpareDirectories []string
	// CheckDirectory, if set, refuses one of Directories whose disk has another owner.
	CheckDirectory func(directory string) error
	// ListSpareDirectories, if set, also returns those that were added since the start.
	ListSpareDirectories func() []string
	// CanWriteSpare, if set, excludes a spare directory while another federation's disk is mounted there.
	CanWriteSpare func(spare string) bool
	// Machines is indexed by raftgroup.ID.
	Machines []kv.ApplyFunc
	// Dialer may be nil if the registry never lists another site.
	Dialer *transport.Dialer
	Logger *slog.Logger

	// The remaining fields have defaults for zero.

	// PlainMachines are Machines without the wrappers that observe committed entries. They apply entries in memory.
	PlainMachines []kv.ApplyFunc
	// CacheBytes bounds the block cache and the memtables together. The cache grows by a 32nd of the states' size.
	CacheBytes int64
	// RetainedLogBytes is how much of each group's applied log stays for replicas that lag, at least.
	RetainedLogBytes uint64

	// startsProvisional is set by Open, whose empty replica gets its state from other sites.
	startsProvisional bool
}

// openStore fills in the defaults of config and opens its directories.
func openStore(config *Config) (*raftstore.Store, error) {
	if config.SiteID == 0 || len(config.Directories) == 0 || len(config.Machines) == 0 || len(config.Machines) > raftstore.MaxGroupCount {
		return nil, errcode.New(errcode.Invalid, "a replica needs a site ID, a directory and 1 to %d groups; got site ID %d, directories %q and %d groups",
			raftstore.MaxGroupCount, config.SiteID, config.Directories, len(config.Machines))
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if config.PlainMachines == nil {
		config.PlainMachines = config.Machines
	}
	config.CacheBytes = cmp.Or(config.CacheBytes, defaultCacheBytes)
	config.RetainedLogBytes = cmp.Or(config.RetainedLogBytes, defaultRetainedLogBytes)
	return raftstore.Open(config.getStoreOptions())
}

func (c *Config) getStoreOptions() raftstore.Options {
	return raftstore.Options{
		FS: vfs.Default, Directories: c.Directories, SpareDirectories: c.SpareDirectories, CheckDirectory: c.CheckDirectory,
		ListSpareDirectories: c.ListSpareDirectories, CanWriteSpare: c.CanWriteSpare, StartsProvisional: c.startsProvisional,
		SiteID: c.SiteID, CacheBytes: c.CacheBytes, MaxCacheGrowthBytes: maxCacheGrowthBytes,
		Logger: cmp.Or(c.Logger, slog.Default()), Abort: exitProcess,
	}
}

var exitOnce sync.Once

// exitProcess ends the process like a failed command. An orderly stop would deadlock, because the
// caller holds locks of the database.
func exitProcess(cause error) {
	exitOnce.Do(func() {
		fmt.Fprintln(os.Stderr, "fedstore:", errcode.FormatLine(cause))
		os.Exit(errcode.GetExitCode(cause))
	})
}

var errUnfinishedStore = errors.New("an interrupted 'init' or 'core restore'")

// createStore fills empty directories, one group at a time, with a history whose only voter is this
// site. The Raft ID is saved last, so that Open recognizes an interrupted run.
func createStore(config Config, createGroup func(store *raftstore.Store, group raftgroup.ID, raftID uint64) error) (err error) {
	store, err := openStore(&config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	if stored, err := store.LoadGroup(raftgroup.Access); err != nil {
		return err
	} else if store.RaftID != 0 {
		return errcode.New(errcode.Conflict, "the directories %q already hold metadata; 'fedstore core reset' moves it aside", config.Directories)
	} else if stored.Applied != nil {
		return errcode.New(errcode.Conflict, "the directories %q hold %w; 'fedstore core reset' moves it aside", config.Directories, errUnfinishedStore)
	}
	raftID, groupCount := store.DrawRaftID(), raftgroup.ID(len(config.Machines))
	for group := range groupCount {
		if err := createGroup(store, group, raftID); err != nil {
			return err
		}
	}
	for group := range groupCount {
		if err := store.FlushState(group); err != nil {
			return err
		}
	}
	return store.SaveRaftID(raftID)
}

// Bootstrap creates a federation in empty directories, with config.Site as the only voter of every
// group and accessCommands applied to the access group. No node may be running on them.
func Bootstrap(config Config, accessCommands [][]byte) error {
	now := time.Now().UnixNano()
	return createStore(config, func(store *raftstore.Store, group raftgroup.ID, raftID uint64) error {
		return store.UpdateState(group, func(spaces protocol.Spaces) (*pb.RaftAppliedState, error) {
			state := protocol.MakeInitialState(raftID, now)
			if group == raftgroup.Access {
				state.HistorySecret = drawHistorySecret()
			}
			for i := 0; group == raftgroup.Access && i < len(accessCommands); i++ {
				state.Index++
				entry := kv.LogEntry{Index: state.GetIndex(), TimeNanos: now, Version: version.Supported, Command: accessCommands[i]}
				if _, err := config.Machines[group](spaces.Machine, entry); err != nil {
					return nil, fmt.Errorf("apply initial command %d: %w", i, err)
				}
			}
			return state, nil
		})
	})
}
