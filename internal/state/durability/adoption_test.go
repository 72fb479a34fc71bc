package durability_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

func TestAdoptionsKeepTheStateConsistent(t *testing.T) {
	adoptedCount, exchangedCount := 0, 0
	for seed := range uint64(40) {
		f := newFixture(t, 6, 4)
		saved, err := f.SaveFiles(newFile("file", 100))
		require.NoError(t, err)
		f.Random = rand.New(rand.NewPCG(seed, 0))
		logIndex := uint64(1000)
		f.Propose = func(command []byte) ([]byte, error) {
			logIndex++
			return durabilitytest.Apply(f.state, kv.LogEntry{Index: logIndex, Version: version.V2, Command: command})
		}
		for range 100 {
			before, digest, table := f.getStripe(saved.Id), dumpState(f.state), f.loadTable()
			command, err := f.DrawAdoptionStep(saved.Id)
			require.NoError(t, err)
			if _, err := f.Execute(command); err != nil {
				require.Contains(t, []errcode.Code{errcode.Conflict, errcode.Placement}, errcode.Get(err), err.Error())
				require.Equal(t, digest, dumpState(f.state))
				continue
			}
			require.Empty(t, f.listViolations(), "seed %d", seed)
			adoption := command.GetAdoptGroup()
			if adoption == nil {
				continue
			}
			adoptedCount++
			for i, group := range f.getStripe(saved.Id).Groups {
				previous := before.Groups[i]
				for j, fragment := range group.Fragments {
					require.Equal(t, previous.Fragments[j].Hash, fragment.Hash)
				}
				if i == int(adoption.Group.GroupIndex) {
					require.True(t, group.Site == adoption.Site && f.loadTable().IsReadable(group))
					require.True(t, group.Site == previous.Site || !table.IsReadable(previous), "a readable group has moved")
					for j, diskID := range adoption.Group.DiskIds {
						require.Contains(t, []uint64{0, group.Fragments[j].DiskId}, diskID)
					}
				} else if !proto.Equal(previous, group) {
					require.True(t, previous.Damaged && group.Damaged, "an intact group was displaced")
					exchangedCount++
				}
			}
		}
	}
	require.Greater(t, adoptedCount, exchangedCount)
	require.Positive(t, exchangedCount)
}

func TestAdoptionRespectsTheRegion(t *testing.T) {
	f := newFixture(t, 6, 4)
	stripe, err := f.SaveFiles(newFile("file", 100))
	require.NoError(t, err)
	f.setSiteState(stripe.Groups[0].Site, pb.SiteState_SITE_STATE_LOST)
	for _, site := range f.Registry.Sites {
		if !slices.ContainsFunc(stripe.Groups, func(group *pb.Group) bool { return group.Site == site.Name }) {
			site.Regions = []string{"elsewhere"}
			require.NoError(t, f.SyncSites())
			store := f.loadTable().GetSite(site.Name).Stores[0]
			request := &pb.AdoptGroupRequest{StripeId: stripe.Id, Generation: stripe.Groups[0].Generation}
			for _, disk := range store.Disks[:len(stripe.Groups[0].Fragments)] {
				request.DiskIds = append(request.DiskIds, disk.Id)
			}
			_, err = durability.ApplyCommands(f.state, kv.LogEntry{Index: 1000, Version: version.V2},
				&pb.DurabilityCommand{Command: &pb.DurabilityCommand_AdoptGroup{
					AdoptGroup: &pb.AdoptGroupCommand{Site: site.Name, Store: store.Name, Group: request},
				}})
		}
	}
	require.ErrorContains(t, err, "outside its region")
}
