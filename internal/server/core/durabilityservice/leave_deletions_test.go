package durabilityservice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

func TestLeaveWaitsForQueuedDeletions(t *testing.T) {
	f := newFixture(t)
	driver := durabilitytest.NewDriver(f.replica.GetReader(raftgroup.Durability), func(command []byte) ([]byte, error) {
		result, err := f.replica.Propose(t.Context(), consensus.Proposal{Group: raftgroup.Durability, Command: command})
		require.NoError(t, err)
		return result.Value, f.replica.WaitApplied(t.Context(), raftgroup.Durability, result.Index)
	})
	stripe, err := driver.ReserveStripe(1, f.CollectionID, 100)
	require.NoError(t, err)
	require.NoError(t, driver.EndSession(1))
	site := stripe.Groups[0].Site
	checkLeave := func() error {
		state, err := f.replica.OpenCurrentSnapshot(f.GetContext())
		require.NoError(t, err)
		defer state.Close()
		return f.checkLeave(f.GetContext(), state, site)
	}
	require.ErrorIs(t, checkLeave(), errQueuedDeletions)
	_, err = driver.ConfirmDeletions(site)
	require.NoError(t, err)
	require.NotErrorIs(t, checkLeave(), errQueuedDeletions)
}
