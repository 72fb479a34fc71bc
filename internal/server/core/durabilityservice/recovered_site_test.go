package durabilityservice

import (
	"errors"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

func TestNarrowingWaitsForNoDeletionAtARecoveredSite(t *testing.T) {
	f := newFixture(t)
	driver := f.ActivateSupportedVersion()
	require.NoError(t, f.replica.ProposeAndApply(f.GetContext(), contentstate.NewSummarizeCommand()))
	driver.Registry = proto.CloneOf(f.trust.GetRegistry())
	driver.Registry.Version = math.MaxUint32
	for _, site := range driver.Registry.Sites[3:] {
		site.PledgeBytes = 0
	}
	driver.Registry.Sites = append(driver.Registry.Sites, &pb.Site{Id: 7, Name: "site07", Regions: []string{"north", "valley"}},
		&pb.Site{Id: math.MaxUint32, Name: "recovered", Regions: []string{"valley"}, PledgeBytes: 1 << 40})
	require.NoError(t, driver.SyncSites())
	require.NoError(t, driver.UpdateStore("recovered", &pb.StorageStore{Name: durabilitytest.StoreName, Disks: []*pb.StorageDisk{
		{Id: 1, CapacityBytes: 1 << 40}, {Id: 2, CapacityBytes: 1 << 40},
	}}))
	_, err := driver.ReserveStripe(1, f.CollectionID, 100)
	require.NoError(t, errors.Join(err, driver.EndSession(1)))

	core := f.Federation.NewProfile(principal.Principal{Site: "site01", Role: principal.RoleAgent, Name: "alice-agent"}).Core
	response, err := pb.NewRegionsClient(core).NarrowRegion(f.GetContext(), &pb.NarrowRegionRequest{
		CollectionId: f.CollectionID, Paths: [][]byte{nil}, Region: "north", IsForPublish: true,
		Step: pb.NarrowingStep_NARROWING_STEP_CONFIRM,
	})
	require.NoError(t, err)
	require.Equal(t, []string{"site01", "site02", "site03"}, response.UnconfirmedSites)
}
