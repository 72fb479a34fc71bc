package config

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/network/identity"
)

func TestFederationIsFoundWhileTheFirstStateDirectoryHangs(t *testing.T) {
	t.Parallel()
	node := &Node{StateDirectories: []string{t.TempDir(), t.TempDir()}}
	require.NoError(t, identity.SaveRegistry(statedir.New(node.StateDirectories...), &pb.SiteRegistry{FederationId: "a"}))
	paths, err := filepath.Glob(filepath.Join(node.StateDirectories[0], "*", statedir.PublicName))
	require.NoError(t, err)
	require.NoError(t, os.Remove(paths[0]))
	require.NoError(t, syscall.Mkfifo(paths[0], 0o600))
	// Reads block until this writer closes.
	writer, err := os.OpenFile(paths[0], os.O_RDWR, 0)
	require.NoError(t, err)
	defer writer.Close()

	results := make(chan string, 1)
	go func() { results <- node.findFederationID() }()
	select {
	case actual := <-results:
		require.Equal(t, "a", actual)
	case <-time.After(time.Minute):
		require.FailNow(t, "findFederationID did not return")
	}
}
