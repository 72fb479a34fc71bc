package keyholder_test

import (
	"strings"
	"testing"

	"github.com/fedstore/fedstore/internal/base/pb"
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
