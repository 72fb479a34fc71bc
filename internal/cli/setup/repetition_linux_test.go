package setup_test

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/disklabel"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/cli"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

func TestFailedSetupCommandsCanBeRepeated(t *testing.T) {
	h := newHarness(t)
	runTwice := func(profileName, configDirectory string, arguments ...string) {
		require.NoError(t, os.Symlink(h.getPath("absent", "directory"), h.getPath(configDirectory)))
		require.Contains(t, h.runCommand(1, profileName, arguments...), "mkdir")
		require.NoError(t, os.Remove(h.getPath(configDirectory)))
		h.runCommand(0, profileName, arguments...)
	}
	runTwice("admin1", "config1", h.getSiteArguments(1, "init", "--site", "site1", "--index-shards", "1")...)
	h.serveSite(1, "core", "gateway")
	h.runCommand(0, "alice", "login", "--token-file", h.createToken("user", "add", "alice"))
	runTwice("alice", "lab", "agent", "enroll", "--name", "lab", "--publish-root", t.TempDir(),
		"--state-dir", h.getPath("agent"), "--config", h.getPath("lab", "agent.toml"))
	runTwice("admin1", "rack2", "site", "add-node", "store", "--name", "rack2", "--host", h.subnet+"1", "--port", "7502",
		"--config", h.getPath("rack2", "store.toml"), "--allow-shared-device", "--disk", t.TempDir(), "--disk", t.TempDir(),
		"--metadata-disk", t.TempDir(), "--metadata-disk", t.TempDir())
}

func TestDiskThatWasExchangedWhileItsStoreWasStoppedIsLabelled(t *testing.T) {
	h := newHarness(t)
	h.initializeFederation()
	h.serveSite(1, "core")
	path, configPath := h.getPath("disks1", "d1"), h.getPath("config1", "store.toml")
	ctx, stopStore := context.WithCancel(t.Context())
	var store sync.WaitGroup
	store.Go(func() { cli.Run(ctx, []string{"serve", "store", "--config", configPath}, io.Discard, io.Discard) })
	require.Eventually(t, func() bool { return strings.Contains(h.runCommand(0, "admin1", "disk", "list"), path) },
		testTimeout, 50*time.Millisecond)
	stopStore()
	store.Wait()

	for _, name := range []string{disklabel.FileName, disklabel.BindingFileName} {
		require.NoError(t, os.RemoveAll(filepath.Join(path, name)))
	}
	require.Contains(t, h.runCommand(4, "admin1", "disk", "add", path, "--config", configPath, "--timeout", "5s"),
		"has not yet reported")
	require.FileExists(t, filepath.Join(path, disklabel.FileName))
}

func TestEarlierAuthorityRequestIsInstalledWithoutACore(t *testing.T) {
	h := newHarness(t)
	h.initializeFederation()
	replace := []string{"site", "replace-authority", "--config", h.getPath("config1", "gateway.toml")}
	change, _ := membership.ParseChange(h.runAdmission("admin1", replace...).RequestID)
	h.runCommand(0, "admin1", replace...)
	state := statedir.New(h.getPath("disks1", "m1", "gateway"))
	trust, err := identity.LoadTrust(state)
	require.NoError(t, err)
	trust.GetSite("site1").CaCertificate = change.Certificate
	require.NoError(t, identity.SaveRegistry(state, trust.GetRegistry()))
	h.runCommand(0, "admin1", append(replace, "--install", "--timeout", "20s")...)
}
