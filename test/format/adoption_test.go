package format

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

// newDrivenLog returns an empty durability log at the federation version of state, and a driver that has
// appended six sites to it.
func newDrivenLog(t *testing.T, source string, state *pb.RaftAppliedState) (*recordedLog, *durabilitytest.Driver) {
	log := &recordedLog{Source: source, Group: raftgroup.Durability, InitialState: encodeMessage(state)}
	r := newReplica(t, log)
	driver := durabilitytest.NewDriver(r.machine, func(command []byte) ([]byte, error) {
		result := appendEntry(t, log, r, r.encodeNextEntry(probeCommand{Body: command})).result
		return result.GetValue(), errcode.FromFailure(result.GetFailure())
	})
	require.NoError(t, driver.AddSites(6, 4))
	return log, driver
}

// createAdoptionLog records random adoptions of one stripe's groups.
func createAdoptionLog(t *testing.T, state *pb.RaftAppliedState) *recordedLog {
	log, driver := newDrivenLog(t, "adoption", state)
	stripe, err := driver.SaveFiles(&pb.FileVersion{CollectionId: 1, Path: []byte("file"), Hash: make([]byte, 32), Size: 1})
	require.NoError(t, err)
	for range 100 {
		command, err := driver.DrawAdoptionStep(stripe.Id)
		require.NoError(t, err)
		_, _ = driver.Execute(command) // the log records a rejection too
	}
	return log
}
