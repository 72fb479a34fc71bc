package fragments

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/format/erasure"
)

func TestWriterIsKilledWithPartOfAFileCommitted(t *testing.T) {
	const writer = "site02"
	f := startFederation(t, 5)
	background := f.startBackgroundReads()
	known := f.listStripes()

	// The file is sparse. Its short second stripe commits while the first needs minutes on the link.
	directory := f.WriteFiles(t, "data", map[string][]byte{"large": simtest.GenerateBytes(2, 1<<20)})
	require.NoError(t, os.Truncate(filepath.Join(directory, "large"), erasure.MaxPayloadSize))
	f.RunAsUser(t, writer, "publish", directory, "--name", "data")
	require.NoError(t, f.SetLinkRate(writer, 100))
	command := f.NewCommand(t.Context(), f.GetUserProfile(writer), "protect", "data:", "--timeout", "30s")
	require.NoError(t, command.Start())
	f.waitForNewStripe(known, "committed")
	agent := f.getProcess(writer, "agent").Name
	require.NoError(t, f.KillTarget(t.Context(), agent))

	stripes := f.listStripes()[len(known):]
	require.Len(t, stripes, 2)
	require.ElementsMatch(t, []string{"reserved", "committed"}, []string{stripes[0].State, stripes[1].State})
	requireUnsaved := func() { f.RequireExit(t, 3, f.GetUserProfile(writer), "cat", "data:large", "--source", "durable") }
	requireUnsaved()
	require.Error(t, command.Wait())

	// The session expires, which deletes the committed stripe too.
	f.waitUntilConsistent()
	require.Equal(t, known, f.listStripes())
	for _, removed := range stripes {
		for _, stored := range removed.Fragments {
			require.NoFileExists(t, f.getFragmentPath(removed.ID, stored))
		}
	}
	require.NoError(t, f.StartTarget(t.Context(), agent))
	requireUnsaved()
	f.requireRestorable(origin, "background", background)
}
