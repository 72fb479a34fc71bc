package keyholder_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/keyclient"
)

func TestGatewayListedUnderAnAliasTakesPartInResharing(t *testing.T) {
	f := newFederation(t, 6)
	f.admitSites(1, 5)
	first := f.waitForEpoch(nil, f.sites[:5])
	f.UpdateSite("site02", func(site *pb.Site) {
		site.GatewayAddresses = []string{strings.Replace(site.GatewayAddresses[0], ":", ":0", 1)}
	})
	f.admitSites(5, 6)
	f.requireKeys(f.waitForEpoch(first, f.sites), f.sealFile(first, "file"))
}

func TestGatewayThatReachesNoCoreStopsProvingItsShares(t *testing.T) {
	t.Parallel()
	f := newFederation(t, 2)
	coreAddress := f.GetSite("site01").CoreAddress
	f.UpdateSite("site01", func(site *pb.Site) { site.CoreAddress = site.GatewayAddresses[0] })
	f.startGateway("site02", nil)
	client := f.newClient(principal.Principal{Site: "site01", Role: principal.RoleCore, Name: "core"})
	waitForAnswer := func(expected string) {
		require.Eventually(t, func() bool {
			_, err := client.WatchShares(t.Context(), "site02", keyclient.ProvedShares{})
			return strings.Contains(fmt.Sprint(err), expected)
		}, time.Minute, 100*time.Millisecond)
	}
	waitForAnswer("has reached no core")
	f.UpdateSite("site01", func(site *pb.Site) { site.CoreAddress = coreAddress })
	waitForAnswer("<nil>")
}
