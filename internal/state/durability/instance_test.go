package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

func TestCommitRefusesAcknowledgementOfEarlierInstance(t *testing.T) {
	state, logIndex := kv.NewMemory(), uint64(0)
	f := &fixture{t: t, state: state, Driver: durabilitytest.NewDriver(state, func(command []byte) ([]byte, error) {
		logIndex++
		return durabilitytest.Apply(state, kv.LogEntry{Index: logIndex, Version: version.V2, Command: command})
	})}
	require.NoError(t, f.AddSites(14, 10))
	reportEpoch := func(site string, epoch uint64) {
		known := f.loadTable().GetStore(site, durabilitytest.StoreName)
		update := &pb.StorageStore{Name: known.Name, Address: known.Address, Disks: known.Disks, InstanceEpoch: epoch}
		require.NoError(t, f.UpdateStore(site, update))
	}
	for _, site := range f.Registry.Sites {
		reportEpoch(site.Name, 1)
	}
	stripe, commit := f.reserveFiles(newFile("a", 1))
	reportEpoch(stripe.Groups[0].Site, 1)
	reportEpoch(stripe.Groups[1].Site, 2)
	require.Equal(t, []uint32{1}, f.requireApplied(commit).StaleGroupIndexes)

	items, _ := durabilitytest.NewItems(newFile("a", 1))
	commit = durabilitytest.NewCommitCommand(f.reassignGroup(stripe, 1), items)
	require.Empty(t, f.requireApplied(commit).StaleGroupIndexes)
}
