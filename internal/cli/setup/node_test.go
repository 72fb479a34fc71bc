package setup

import (
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/server/gateway/s3"
)

func TestFurtherGatewayDropsItsS3KeyWithTheOldAuthority(t *testing.T) {
	node := &config.Node{Site: "north", StateDirectories: []string{t.TempDir(), t.TempDir()}}
	for range 2 {
		authority, err := identity.NewAuthority(node.Site)
		require.NoError(t, err)
		require.NoError(t, saveFurtherAuthority(node, authority))
		_, err = node.OpenState().Read("s3-key")
		require.ErrorIs(t, err, fs.ErrNotExist)

		_, err = s3.LoadIssuer(node.OpenState())
		require.NoError(t, err)
		require.NoError(t, saveFurtherAuthority(node, authority))
		_, err = node.OpenState().Read("s3-key")
		require.NoError(t, err, "the authority is unchanged")
	}
}
