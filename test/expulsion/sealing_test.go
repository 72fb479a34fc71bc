package expulsion

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/identity"
)

func loadGatewayConfig(t *testing.T, f *simtest.Federation, site string) *config.Node {
	gateway, err := config.LoadNode(filepath.Join(f.Directory, "sites", site, "config", "gateway.toml"))
	require.NoError(t, err)
	return gateway
}

// openCopies returns the state of copies of directories, so that a read repairs nothing.
func openCopies(t *testing.T, directories ...string) *statedir.Store {
	var copies []string
	for _, directory := range directories {
		copies = append(copies, filepath.Join(t.TempDir(), "copy"))
		_ = os.CopyFS(copies[len(copies)-1], os.DirFS(directory)) // A missing file fails the read.
	}
	return statedir.New(copies...)
}

// waitUntilSplit returns once each disk of the gateway of site yields its secrets with the next disk, and
// none does alone.
func waitUntilSplit(t *testing.T, f *simtest.Federation, site string) {
	t.Helper()
	gateway := loadGatewayConfig(t, f, site)
	directories := slices.Concat(gateway.StateDirectories, gateway.SpareDirectories)
	simtest.WaitUntil(t, func() error {
		for i, directory := range directories {
			single, pair := openCopies(t, directory), openCopies(t, directory, directories[(i+1)%len(directories)])
			for _, name := range []string{"authority", statedir.KeySharesName, "credentials", "s3-key"} {
				if _, err := single.Read(name); !errors.Is(err, statedir.ErrSealed) {
					return fmt.Errorf("reading %s from %s alone gives %w, expected ErrSealed", name, directory, err)
				}
				if _, err := pair.Read(name); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// testSecretsAreSplit restarts every gateway with one of its disks lost.
func testSecretsAreSplit(t *testing.T, f *simtest.Federation, data []byte) {
	for i := range 5 {
		site := fmt.Sprintf("site%02d", i+1)
		waitUntilSplit(t, f, site)
		gateway := loadGatewayConfig(t, f, site)
		require.NoError(t, f.KillTarget(t.Context(), site+"-gateway"))
		require.NoError(t, os.RemoveAll(slices.Concat(gateway.StateDirectories, gateway.SpareDirectories)[i]))
		if site == "site05" {
			gateway.SpareDirectories = nil
			require.NoError(t, gateway.Save(gateway.Path))
		}
	}
	for i := range 5 {
		require.NoError(t, f.StartTarget(t.Context(), fmt.Sprintf("site%02d-gateway", i+1)))
	}
	require.Equal(t, data, f.RunAsUser(t, origin, "cat", "--source", "durable", "data:file").Stdout)
	waitUntilSplit(t, f, origin)
	require.Contains(t, f.WaitForWarning(t, origin, "secrets_not_split", "gateway@site05"), "whole copies")
	_, err := identity.LoadAuthority(openCopies(t, loadGatewayConfig(t, f, "site05").StateDirectories[0]), "site05")
	require.NoError(t, err)
}

// testCredentialsAreSplit expects that no single disk can act as the core or the store of its site.
func testCredentialsAreSplit(t *testing.T, f *simtest.Federation) {
	for _, role := range []string{"core", "store"} {
		node, err := config.LoadNode(filepath.Join(f.Directory, "sites", origin, "config", role+".toml"))
		require.NoError(t, err)
		simtest.WaitUntil(t, func() error {
			for _, directory := range slices.Concat(node.StateDirectories, node.SpareDirectories) {
				single := t.TempDir()
				_ = os.CopyFS(filepath.Join(single, "state"), os.DirFS(filepath.Join(directory, "state"))) // The read fails.
				if _, err := identity.LoadCredentials(statedir.New(single)); !errors.Is(err, statedir.ErrSealed) {
					return fmt.Errorf("the credentials in %s alone give %w, expected ErrSealed", directory, err)
				}
			}
			return nil
		})
	}
}
