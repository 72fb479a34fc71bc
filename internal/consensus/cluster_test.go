package consensus_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
)

const (
	groupCount  = 4
	testTimeout = 2 * time.Minute
)

var countKey = []byte("count")

// appendCommand is a state machine that stores each command under its number, from 1, and returns
// that number. It rejects a command that starts with "!".
func appendCommand(tx kv.Writer, entry kv.LogEntry) ([]byte, error) {
	if entry.Command[0] == '!' {
		return nil, errcode.New(errcode.Denied, "rejected %q", entry.Command)
	}
	count, err := readCount(tx)
	if err != nil {
		return nil, err
	}
	number := binary.BigEndian.AppendUint64(nil, count+1)
	if err := tx.Set(number, entry.Command); err != nil {
		return nil, err
	}
	return number, tx.Set(countKey, number)
}

func readCount(reader kv.Reader) (uint64, error) {
	value, found, err := reader.Get(countKey)
	if !found {
		return 0, err
	}
	return binary.BigEndian.Uint64(value), nil
}

func readCommands(t testing.TB, reader kv.Reader) (commands []string) {
	require.NoError(t, kv.ScanRange(reader, nil, countKey, func(_, value []byte) error {
		commands = append(commands, string(value))
		return nil
	}))
	return commands
}

func makeMachines() []kv.ApplyFunc { return slices.Repeat([]kv.ApplyFunc{appendCommand}, groupCount) }

func makeContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

// cluster is cores in one process, with real disks and mutual TLS.
type cluster struct {
	t          testing.TB
	federation *transporttest.Federation
	sites      []*site
}

type site struct {
	config consensus.Config
	node   *consensus.Node // nil while stopped
	server *transporttest.Server
	// refusedSite names a site whose calls this one refuses from its next start on.
	refusedSite string
	// beforeStart, if set, runs once server has its address.
	beforeStart func()
	// checkCall, if set, can refuse the calls that this site serves from its next start on.
	checkCall func(method string) error
}

// startCluster starts siteCount sites, of which the first voterCount are voters.
func startCluster(t testing.TB, siteCount, voterCount int) *cluster {
	var names []string
	for i := range siteCount {
		names = append(names, fmt.Sprintf("site%02d", i+1))
	}
	c := &cluster{t: t, federation: transporttest.NewFederation(t, names...)}
	for i, name := range names {
		c.sites = append(c.sites, &site{config: consensus.Config{
			Site: name, SiteID: uint32(i + 1), Directories: []string{t.TempDir(), t.TempDir()}, Machines: makeMachines(),
			Logger: makeLogger(t).With("at", name), RetainedLogBytes: 64 << 10,
		}})
	}
	c.setVoters(names[:voterCount]...)
	require.NoError(t, consensus.Bootstrap(c.sites[0].config, nil))
	for i := range c.sites {
		c.startSite(i)
	}
	c.waitForMembers(names[:voterCount], names[voterCount:])
	return c
}

func makeLogger(t testing.TB) *slog.Logger { return slog.New(slog.NewTextHandler(t.Output(), nil)) }

func (c *cluster) setVoters(names ...string) {
	registry := proto.CloneOf(c.federation.Trust.GetRegistry())
	registry.Version++
	registry.Voters = names
	c.federation.Trust.Update(registry)
}

func (c *cluster) startSite(index int) {
	s, trust := c.sites[index], c.federation.Trust
	s.server = c.federation.NewServer(principal.Principal{Site: s.config.Site, Role: principal.RoleCore, Name: "core"})
	if s.beforeStart != nil {
		s.beforeStart()
	}
	refusedSite, checkCall := s.refusedSite, s.checkCall
	s.server.SetCallerCheck(func(_ context.Context, caller principal.Principal, method string) error {
		if caller.Site == refusedSite {
			return errcode.New(errcode.Unavailable, "the link is cut")
		}
		if checkCall != nil {
			return checkCall(method)
		}
		return nil
	})
	s.config.Dialer = s.server.Runtime.Dialer
	node, err := consensus.Open(s.config)
	require.NoError(c.t, err)
	s.node = node
	node.Register(s.server.Server)
	s.server.Start(node.Run, func(ctx context.Context) error {
		for {
			signal := trust.GetChangeSignal()
			node.SetRegistry(trust.GetRegistry())
			select {
			case <-signal:
			case <-ctx.Done():
				return nil
			}
		}
	})
	c.t.Cleanup(func() { c.stopSite(index) })
}

func (c *cluster) stopSite(index int) {
	if s := c.sites[index]; s.node != nil {
		s.server.Stop()
		assert.NoError(c.t, s.node.Close())
		s.node = nil
	}
}

func (c *cluster) markLost(index int) {
	c.federation.UpdateSite(c.sites[index].config.Site, func(site *pb.Site) { site.State = pb.SiteState_SITE_STATE_LOST })
}

func emptyDirectory(t testing.TB, path string) {
	require.NoError(t, os.Rename(path, path+".wiped"))
	require.NoError(t, os.RemoveAll(path+".wiped"))
	require.NoError(t, os.Mkdir(path, 0o700))
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, 10*time.Millisecond, description)
}

// waitForMembers waits until every running site has the given members in every group.
func (c *cluster) waitForMembers(voters, learners []string) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprintf("voters %q and learners %q", voters, learners), func() bool {
		for _, s := range c.sites {
			for group := raftgroup.ID(0); s.node != nil && group < groupCount; group++ {
				status := s.node.GetStatus(group)
				if status.IsChanging || status.IsRecovering || !slices.Equal(status.Voters, voters) || !slices.Equal(status.Learners, learners) {
					return false
				}
			}
		}
		return true
	})
}

// proposeCommands commits count commands of about 1 KiB at a site, and returns them.
func (c *cluster) proposeCommands(index int, group raftgroup.ID, label string, count int) (commands []string) {
	c.t.Helper()
	ctx := makeContext(c.t)
	var futures []*consensus.Future
	for i := range count {
		command := fmt.Appendf(nil, "%s-%d-%s", label, i, bytes.Repeat([]byte{'x'}, 1000))
		commands = append(commands, string(command))
		futures = append(futures, c.sites[index].node.ProposeAsync(ctx, consensus.Proposal{Group: group, Command: command}))
	}
	for _, future := range futures {
		_, err := future.Wait(ctx)
		require.NoError(c.t, err)
	}
	return commands
}

// requireCommands checks that a linearizable read at every running site returns expected.
func (c *cluster) requireCommands(group raftgroup.ID, expected []string) {
	c.t.Helper()
	for _, s := range c.sites {
		if s.node != nil {
			require.NoError(c.t, s.node.WaitLinearizable(makeContext(c.t), group), s.config.Site)
			actual := readCommands(c.t, s.node.GetReader(group))
			require.True(c.t, slices.Equal(expected, actual), "%s has %d commands, expected %d", s.config.Site, len(actual), len(expected))
		}
	}
}
