package scanning

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/host"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/network/profile"
	"github.com/fedstore/fedstore/test/virtual"
)

// saveUnstableFile publishes "instrument", whose file "status" then has an unstable copy of its indexed version.
func saveUnstableFile(t *testing.T, federation *simtest.Federation) (stopOverwrites func()) {
	root := federation.WriteFiles(t, "instrument", map[string][]byte{"status": bytes.Repeat([]byte("s"), statusSize)})
	federation.RunAsUser(t, "site01", "publish", root, "--name", "instrument")
	stopOverwrites = startOverwrites(t, filepath.Join(root, "status"))
	federation.RequireExit(t, 5, federation.GetUserProfile("site01"), "protect", "instrument:")
	return stopOverwrites
}

func TestNoReaderFallsBackOnAnUnstableCopyAndSucceeds(t *testing.T) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(5), func(t *testing.T, federation *simtest.Federation) {
		defer saveUnstableFile(t, federation)()
		profilePath := federation.GetUserProfile("site01")
		requireRefusals := func() {
			result, err := federation.RunCommand(t.Context(), profilePath, "cat", "instrument:status")
			assert.Error(t, err)
			assert.Zero(t, len(result.Stdout))
			assert.Contains(t, string(result.Stderr), "unstable")
			output := filepath.Join(t.TempDir(), "output")
			for range 2 { // The second fetch finds the file in the output directory.
				result, err := federation.RunCommand(t.Context(), profilePath, "fetch", "instrument:", output)
				assert.ErrorContains(t, err, "exit status 5")
				assert.Contains(t, string(result.Stderr), "fetched, but unstable")
				assert.FileExists(t, filepath.Join(output, "status"))
			}
		}
		requireRefusals()
		require.NoError(t, federation.KillTarget(t.Context(), "site01-agent"))
		requireRefusals()

		// A client of federation version 3 sends this request, and ignores Entry.IsUnstable.
		network := virtual.GetNetwork(federation).NewHost("command", "site01")
		defer network.Close()
		owner, err := profile.OpenOnHost(host.Host{Network: network}, profilePath)
		require.NoError(t, err)
		defer owner.Close()
		pages, err := pb.NewCatalogClient(owner.Core).ResolveFetch(t.Context(), &pb.ResolveFetchRequest{Name: "instrument"})
		require.NoError(t, err)
		page, err := pages.Recv()
		require.NoError(t, err)
		require.Contains(t, page.Entries[0].Failure.GetMessage(), "unstable")

		// Such a client lists a snapshot as complete if its MissingCount is 0.
		snapshots, err := pb.NewSnapshotsClient(owner.Core).ListSnapshots(t.Context(), &pb.ListSnapshotsRequest{Collection: "instrument"})
		require.NoError(t, err)
		snapshotPage, err := snapshots.Recv()
		require.NoError(t, err)
		require.EqualValues(t, 1, snapshotPage.Snapshots[0].Counts.MissingCount)
	})
}
