// Package reads times reads through each interface on real processes.
package reads

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const ownerSite, readerSite = "site01", "site14"

var (
	linkMbit    = flag.Float64("link-mbit", 0, "rate of each site's link in Mbit/s; 0 is unshaped")
	roundTripMS = flag.Float64("round-trip-ms", 0, "round-trip time between all sites in milliseconds")
)

func TestMain(m *testing.M) { simtest.RunTests(m) }

type s3Credentials struct {
	Endpoint        string `json:"endpoint"`
	AccessKeyID     string `json:"access_key_id"`
	SecretAccessKey string `json:"secret_access_key"`
	CAFile          string `json:"ca_file"`
}

// startStudy returns a federation in which readerSite's user reads protected files as study:data/PATH.
func startStudy(b *testing.B, files map[string][]byte) *simtest.Federation {
	topology := sim.NewTopology(14)
	topology.LinkMbit, topology.RoundTripMS = linkMbit, roundTripMS
	federation := simtest.Start(b, topology)
	for _, arguments := range [][]string{
		{"publish", federation.WriteFiles(b, "data", files), "--name", "data"}, {"protect", "data:"},
		{"project", "create", "study"}, {"project", "add", "study", "data:"}, {"grant", "study", sim.GetUser(readerSite)},
	} {
		federation.RunAsUser(b, ownerSite, arguments...)
	}
	return federation
}

func issueCredentials(b *testing.B, federation *simtest.Federation) (credentials s3Credentials) {
	require.NoError(b, federation.RunJSON(b.Context(), federation.GetUserProfile(readerSite), &credentials, "s3", "credentials"))
	return credentials
}
