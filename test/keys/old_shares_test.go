package keys

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/format/threshold/thresholdtest"
)

// An expected failure: see journal/old_shares_open_existing_copies.md.
func TestSupersededSharesOpenNoCopy(t *testing.T) {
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

	pages, err := pb.NewCatalogClient(f.owner.Core).ResolveFetch(t.Context(), &pb.ResolveFetchRequest{Name: "data"})
	require.NoError(t, err)
	page, err := pages.Recv()
	require.NoError(t, err)
	require.NotEmpty(t, page.Stripes)
	stripe := page.Stripes[0]
	seed := superseded.Open(t, stripe.PackCapsule, pack.AppendPackLabel(nil, stripe.Id))
	require.NotNil(t, seed, "the expected failure is absent; update the known issues")
	t.Skip("expected failure: two superseded shares open a stripe after its key was reshared with a threshold of 3")
}
