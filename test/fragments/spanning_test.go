package fragments

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/format/erasure"
)

func TestWriterIsKilledWithPartOfAFileCommitted(t *testing.T) {
	// With ten sites, an agent starts the second stripe once it has nearly sent the first. They then share the link, so the
	// tail must exceed what the first has left to send.
	const writer, tailSize = "site02", 640 << 20
	f := startFederation(t, 10)
	background := f.startBackgroundReads()
	known := f.listStripes()

	large := simtest.GenerateBytes(2, erasure.MaxPayloadSize+tailSize)
	f.RunAsUser(t, writer, "publish", f.WriteFiles(t, "data", map[string][]byte{"large": large}), "--name", "data")
	require.NoError(t, f.SetLinkRate(writer, 600))
	command := f.NewCommand(t.Context(), f.GetUserProfile(writer), "protect", "data:", "--timeout", "30s")
	require.NoError(t, command.Start())
	simtest.WaitUntil(t, func() error {
		if len(f.listStripes()) < len(known)+2 {
			return errors.New("the second stripe is not reserved")
		}
		return nil
	})
	require.NoError(t, f.SetLinkRate(writer, 100))
	part := f.waitForNewStripe(known, "committed")
	agent := f.getProcess(writer, "agent").Name
	require.NoError(t, f.KillTarget(t.Context(), agent))

	stripes := f.listStripes()[len(known):]
	require.Len(t, stripes, 2)
	require.Equal(t, []string{"committed", "reserved"}, []string{stripes[0].State, stripes[1].State})
	requireUnsaved := func() { f.RequireExit(t, 3, f.GetUserProfile(writer), "cat", "data:large", "--source", "durable") }
	requireUnsaved()
	require.Error(t, command.Wait())

	// The session expires, which deletes the reservation and keeps the part.
	f.waitUntilConsistent()
	require.Equal(t, append(known, part), f.listStripes())
	for _, stored := range stripes[1].Fragments {
		require.NoFileExists(t, f.getFragmentPath(stripes[1].ID, stored))
	}
	require.NoError(t, f.StartTarget(t.Context(), agent))
	requireUnsaved()

	require.NoError(t, f.SetLinkRate(writer, 0))
	var result struct {
		StoredBytes int `json:"stored_bytes"`
	}
	require.NoError(t, f.RunAsUser(t, writer, "protect", "data:", "--json").DecodeJSON(&result))
	// A part ends at a multiple of 64 MiB, and the layout stores 1.78 bytes per byte.
	require.Less(t, result.StoredBytes, (tailSize+64<<20)*178/100+70<<20, "the part was sent again")
	f.requireRestorable(writer, "data", map[string][]byte{"large": large})
	f.requireRestorable(origin, "background", background)
}
