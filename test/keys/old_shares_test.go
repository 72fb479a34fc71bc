package keys

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/format/threshold"
	"github.com/fedstore/fedstore/internal/format/threshold/thresholdtest"
)

func TestLimitSupersededSharesOpenOnlyTheCopiesOfTheirKey(t *testing.T) {
	t.Parallel()
	f := startFederation(t, sim.NewTopology(6))
	superseded := &thresholdtest.Federation{Epoch: f.waitForEpoch(nil, getSites(1, 2, 3, 4, 5, 6)...)}
	for _, site := range getSites(1, 2) {
		shares, err := f.readShares(site, f.getSharePaths(site)[0])
		require.NoError(t, err)
		superseded.Shares = append(superseded.Shares, shares[0])
	}
	require.NoError(t, f.AddSite(t.Context(), sim.SiteTopology{Name: "site07"}))
	require.EqualValues(t, 3, f.waitForEpoch(superseded.Epoch, getSites(1, 2, 3, 4, 5, 6, 7)...).GetThreshold())

	f.RunAsUser(t, origin, "publish", f.WriteFiles(t, "later", f.files), "--name", "later")
	f.RunAsUser(t, origin, "protect", "later:", "--timeout", simtest.Timeout.String())

	openSeed := func(collection string) *threshold.Secret {
		pages, err := pb.NewCatalogClient(f.owner.Core).ResolveFetch(t.Context(), &pb.ResolveFetchRequest{Name: collection})
		require.NoError(t, err)
		page, err := pages.Recv()
		require.NoError(t, err)
		require.NotEmpty(t, page.Stripes)
		stripe := page.Stripes[0]
		return superseded.Open(t, stripe.PackCapsule, pack.AppendPackLabel(nil, stripe.Id))
	}
	require.NotNil(t, openSeed("data"), "a resharing keeps the private key")
	require.Nil(t, openSeed("later"), "a higher threshold gives new stripes a new key")
}
