package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

func TestFormerStoreForgetsMovedDisksOnceTheyAreEmpty(t *testing.T) {
	f := newFixture(t, 6, 4)
	saved, err := f.SaveFiles(newFile("file", 100))
	require.NoError(t, err)
	group := f.getStripe(saved.Id).Groups[0]
	countFormerDisks := func() int { return len(f.loadTable().GetStore(group.Site, group.Store).Disks) }
	entry := kv.LogEntry{Index: 1000, Version: version.V2 - 1}
	f.Propose = func(command []byte) ([]byte, error) {
		entry.Index, entry.Command = entry.Index+1, command
		return durabilitytest.Apply(f.state, entry)
	}
	second := proto.CloneOf(f.loadTable().GetStore(group.Site, group.Store))
	second.Name = "second"
	require.NoError(t, f.UpdateStore(group.Site, &pb.StorageStore{Name: group.Store, Down: true}))
	require.NoError(t, f.UpdateStore(group.Site, second))
	require.Equal(t, 4, countFormerDisks(), "version 1 keeps every record")

	entry.Version = version.V2
	require.NoError(t, f.UpdateStore(group.Site, second))
	require.Equal(t, len(group.Fragments), countFormerDisks())
	request := &pb.AdoptGroupRequest{StripeId: saved.Id, Generation: group.Generation}
	for _, fragment := range group.Fragments {
		request.DiskIds = append(request.DiskIds, fragment.DiskId)
	}
	_, err = f.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_AdoptGroup{
		AdoptGroup: &pb.AdoptGroupCommand{Site: group.Site, Store: second.Name, Group: request},
	}})
	require.NoError(t, err)
	require.Zero(t, countFormerDisks())
	require.True(t, f.loadTable().IsReadable(f.getStripe(saved.Id).Groups[0]))
	require.Empty(t, f.listViolations())
}
