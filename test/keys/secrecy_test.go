package keys

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/network/keyclient"
)

func TestNoSecretIsReadableOnAnyDisk(t *testing.T) {
	t.Parallel()
	f := startFederation(t, sim.NewTopology(5))
	sites := getSites(1, 2, 3, 4, 5)
	epoch := f.waitForEpoch(nil, sites...)
	f.requireRestore()

	secrets := f.getStripeSecrets()
	secrets["content of small"], secrets["content of large"] = f.files["small"][:32], f.files["large"][300_000:][:32]
	shares := map[string][]byte{}
	for _, site := range sites {
		stored, err := f.readShares(site, f.getSharePaths(site)[0])
		require.NoError(t, err)
		shares[site] = stored[0].GetScalar()
		secrets["share of "+site] = shares[site]
		simtest.WaitUntil(t, func() error {
			for _, path := range f.getSharePaths(site) {
				if data, err := os.ReadFile(path); err != nil || containsValue(data, shares[site]) {
					return fmt.Errorf("%s is not sealed: %w", path, err)
				}
			}
			return nil
		})
	}
	require.EqualValues(t, 2, epoch.GetThreshold())
	secrets["federation key"] = interpolateKey(t, epoch, shares[sites[0]], shares[sites[1]])
	require.NoError(t, f.Stop(t.Context()))

	// The directory holds every site's disks, the logs and the profiles.
	publicKeyCount := 0
	visitFiles(t, f.Directory, func(path string, data []byte) {
		for name, secret := range secrets {
			require.False(t, containsValue(data, secret), "%s holds the %s", path, name)
		}
		if strings.Contains(path, string(filepath.Separator)+"core") && containsValue(data, epoch.GetPublicKey()) {
			publicKeyCount++
		}
	})
	// The search does find what the cores store.
	require.GreaterOrEqual(t, publicKeyCount, len(sites))
}

func containsValue(data, value []byte) bool {
	return bytes.Contains(data, value) || bytes.Contains(data, hex.AppendEncode(nil, value)) ||
		bytes.Contains(data, base64.RawStdEncoding.AppendEncode(nil, value))
}

// getStripeSecrets obtains every pack seed and record key of the collection, as its owner.
func (f *federation) getStripeSecrets() map[string][]byte {
	ctx, cancel := context.WithTimeout(f.t.Context(), simtest.Timeout)
	defer cancel()
	pages, err := pb.NewCatalogClient(f.owner.Core).ResolveFetch(ctx, &pb.ResolveFetchRequest{Name: "data"})
	require.NoError(f.t, err)
	page, err := pages.Recv()
	require.NoError(f.t, err)
	require.Len(f.t, page.GetEntries(), len(f.files))
	client, secrets := keyclient.New(f.owner.Dialer, f.owner.Trust), map[string][]byte{}
	for _, entry := range page.GetEntries() {
		require.NotEmpty(f.t, entry.GetExtents())
		for _, extent := range entry.GetExtents() {
			seeds, err := client.GetPackSeeds(ctx, page.GetKeyEpoch(), "data", []uint64{extent.GetStripeId()})
			require.NoError(f.t, err)
			seed, found := seeds[extent.GetStripeId()]
			require.True(f.t, found)
			key := pack.DeriveKey(seed, entry.GetFile(), extent)
			secrets["seed of "+extent.String()], secrets["key of "+extent.String()] = seed[:], key[:]
		}
	}
	return secrets
}

// interpolateKey returns the private key, given the values of a linear polynomial at 1 and 2.
func interpolateKey(t *testing.T, epoch *pb.KeyEpoch, firstShare, secondShare []byte) []byte {
	first, err := new(edwards25519.Scalar).SetCanonicalBytes(firstShare)
	require.NoError(t, err)
	second, err := new(edwards25519.Scalar).SetCanonicalBytes(secondShare)
	require.NoError(t, err)
	key := new(edwards25519.Scalar).Add(first, first)
	key.Subtract(key, second)
	require.Equal(t, epoch.GetPublicKey(), new(edwards25519.Point).ScalarBaseMult(key).Bytes())
	return key.Bytes()
}
