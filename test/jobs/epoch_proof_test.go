package jobs

import (
	"context"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/host"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/memnet"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/server/agent/publisher"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/test/virtual"
)

// openSecondAgent returns another process with the credentials of the owner's agent. It runs no role.
func (f *fixture) openSecondAgent() *node.Runtime {
	configuration, err := config.LoadNode(filepath.Join(f.Directory, "sites", ownerSite, "config", "agent.toml"))
	require.NoError(f.t, err)
	network := virtual.GetNetwork(f.Federation).NewHost("second-agent", ownerSite)
	f.t.Cleanup(network.Close)
	configuration.Host = host.Host{Network: network}
	runtime, err := node.Open(configuration, slog.New(slog.DiscardHandler))
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = runtime.Close() })
	return runtime
}

// deleteEntryInNewEpoch deletes path from the index, as a memory clone of the agent with instanceEpoch would.
func (f *fixture) deleteEntryInNewEpoch(path string, instanceEpoch uint64) {
	runtime := f.openSecondAgent()
	runtime.Core.RequireEpoch(func(context.Context) (uint64, error) { return instanceEpoch, nil })
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	session, response, err := publisher.Begin(ctx, pb.NewPublishingClient(runtime.Core))
	require.NoError(f.t, err)
	go func() { _ = session.Run(ctx) }()
	require.NoError(f.t, session.Send(ctx, &pb.ChangeBatch{CollectionId: response.Collections[0].Id, DeletedPaths: [][]byte{[]byte(path)}}, nil))
	_, err = session.Flush(ctx)
	require.NoError(f.t, err)
}

// The agent's cache equals the directory, so its scan sends no batch that the core could refuse.
func TestProjectAddNoticesTheEpochOfAnotherProcess(t *testing.T) {
	for name, testCase := range map[string]struct {
		run                       func(*testing.T, sim.Topology, func(*testing.T, *simtest.Federation))
		restartsAgent, stallsCore bool
	}{
		"current replica":       {run: virtual.Run},
		"epoch without a batch": {run: virtual.Run, restartsAgent: true},
		"stalled replica":       {run: virtual.Run, stallsCore: true},
		"version 3":             {run: virtual.RunAtVersion3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testCase.run(t, sim.NewTopology(5), func(t *testing.T, federation *simtest.Federation) {
				f := &fixture{Federation: federation, t: t, root: federation.WriteFiles(t, "data", newSmallFiles())}
				f.runCommand(0, "publish", f.root, "--name", "data")
				f.runCommand(0, "project", "create", "study")
				instanceEpoch := uint64(1)
				if testCase.restartsAgent {
					instanceEpoch++
					f.killTarget(ownerAgent)
					f.startTarget(ownerAgent)
					time.Sleep(10 * time.Second)
				}
				if testCase.stallsCore {
					network, core := virtual.GetNetwork(federation), ownerSite+"-core"
					network.SetStalls(func(connection *memnet.Connection) bool {
						client, _ := connection.GetClient()
						server := connection.GetServer().Name
						return server == core && (strings.HasSuffix(client.Name, "-core") || client.Name == "second-agent") ||
							client.Name == core && strings.HasSuffix(server, "-core")
					})
					f.deleteEntryInNewEpoch("raw/a", instanceEpoch)
					time.AfterFunc(time.Second, func() { network.SetStalls(nil) })
				} else {
					f.deleteEntryInNewEpoch("raw/a", instanceEpoch)
				}
				f.runCommand(0, "project", "add", "study", "data:")
				require.Contains(t, string(f.runCommand(0, "project", "manifest", "study").Stdout), "data/raw/a\n")
			})
		})
	}
}

// The selected copy has not begun a publishing epoch, so only the instance epoch shows that the scan is of a replaced machine.
func TestProjectAddRefusesTheScanOfAFencedInstance(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		f.runCommand(0, "project", "create", "study")
		time.Sleep(10 * time.Second)
		// The agent does not learn that it is fenced, and still answers through its gateway.
		network := virtual.GetNetwork(f.Federation)
		network.SetStalls(func(connection *memnet.Connection) bool {
			client, _ := connection.GetClient()
			return client.Name == ownerAgent && strings.HasSuffix(connection.GetServer().Name, "-core")
		})
		selected := f.openSecondAgent()
		claim := &pb.ClaimEpochRequest{Instance: &pb.Instance{Id: "selected", Host: "other-machine"}}
		var selection sync.WaitGroup
		selection.Go(func() {
			f.RunAsAdmin(f.t, ownerSite, "node", "select", "agent", selected.Principal.Name, principal.GetCopyID(claim.Instance))
		})
		time.Sleep(2 * time.Second)
		response, err := pb.NewInstancesClient(selected.Core).ClaimEpoch(f.t.Context(), claim)
		require.NoError(f.t, err)
		require.EqualValues(f.t, 2, response.Epoch)
		selection.Wait()

		time.AfterFunc(5*time.Second, func() { network.SetStalls(nil) })
		f.runCommand(4, "project", "add", "study", "data:")
		require.Empty(f.t, f.runCommand(0, "project", "manifest", "study").Stdout)
	})
}
