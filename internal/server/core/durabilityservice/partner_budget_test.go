package durabilityservice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/bandwidth"
)

func TestAgentsOfDifferentSitesShareAPartnersBudget(t *testing.T) {
	f := newFixture(t)
	f.Federation.UpdateSite("site01", func(site *pb.Site) { site.RepairBytesPerSecond = 1 << 10 })
	request := &pb.AcquireBandwidthRequest{PartnerSite: "site01", ReceiveBytes: bandwidth.PieceSize}
	for i, site := range []string{"site02", "site03"} {
		f.Members.AddUser(site, "carol")
		f.Members.AddPublisher(site, "carol-agent", "carol")
		core := f.Federation.NewProfile(principal.Principal{Site: site, Role: principal.RoleAgent, Name: "carol-agent"}).Core
		response, err := pb.NewRepairClient(core).AcquireBandwidth(f.GetContext(), request)
		require.NoError(t, err)
		require.Equal(t, i > 0, response.IsDeferred, site)
	}
}
