// Package consensustest starts replicas for the tests of services.
package consensustest

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/kv/kvtest"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
)

// Site is the site of the node that StartSingleNode returns. Its site ID is 1.
const Site = "site01"

// StartSingleNode runs a node without peers until the test ends. It returns once the node leads
// every group. machines is indexed by raftgroup.ID.
func StartSingleNode(t testing.TB, machines []kv.ApplyFunc) *consensus.Node {
	t.Helper()
	config := consensus.Config{
		Site:        Site,
		SiteID:      1,
		Directories: []string{t.TempDir()},
		Logger:      slog.New(slog.DiscardHandler),
	}
	for _, machine := range machines {
		config.Machines = append(config.Machines, kvtest.LimitWork(machine))
	}
	require.NoError(t, consensus.Bootstrap(config, nil))
	node, err := consensus.Open(config)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	runResult := make(chan error, 1)
	go func() { runResult <- node.Run(ctx) }()
	t.Cleanup(func() {
		cancel()
		require.NoError(t, <-runResult)
		require.NoError(t, node.Close())
	})
	for group := range machines {
		require.NoError(t, node.WaitLinearizable(ctx, raftgroup.ID(group)))
	}
	return node
}
