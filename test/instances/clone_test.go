package instances

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const (
	grantMessage   = "took an instance epoch"
	refusalMessage = "this instance is refused"
)

func TestClonedStore(t *testing.T) {
	t.Parallel()
	const site, process, clone = "site03", "site03-store", "site03-store-clone"
	f := startFederation(t, 5)
	originalPath, clonePath := f.getConfigPaths(site, "store")
	cloneDisks := filepath.Join(f.GetCloneDirectory(process), "disk*")
	requireComplete := func() {
		simtest.WaitUntil(t, func() error {
			// Unlike a full check, this one corrects nothing.
			_, err := f.RunCommand(t.Context(), f.GetAdminProfile(site), "fsck", "--site", site, "--names-only")
			return err
		})
	}
	f.saveFiles(t, 1)

	require.NoError(t, f.CloneNode(process))
	f.checkMemoryClone(t, process, clonePath)

	t.Log("A clone takes nothing while the original answers.")
	require.NoError(t, f.CloneNode(process))
	cloned := listFragments(t, cloneDisks)
	require.NotEmpty(t, cloned)
	require.NoError(t, f.StartClone(process))
	f.waitForLogLines(t, clone, "serving", 1)
	f.saveFiles(t, 10)
	require.Equal(t, cloned, listFragments(t, cloneDisks), "the clone has taken groups")
	f.waitForRefusal(t, originalPath, clonePath)

	t.Log("It does not take over while the original is down, even after its own restart.")
	require.NoError(t, f.KillTarget(t.Context(), process))
	require.NoError(t, f.KillClone(t.Context(), process))
	refusalCount := f.countLogLines(t, clone, refusalMessage)
	require.NoError(t, f.StartClone(process))
	f.waitForLogLines(t, clone, refusalMessage, refusalCount+1)
	require.NoError(t, f.StartTarget(t.Context(), process))
	f.saveFiles(t, 1)
	require.Zero(t, f.countLogLines(t, clone, grantMessage))

	t.Log("The site's administrator selects the clone, which rebuilds what it lacks.")
	f.waitForStatus(t, func(s status) bool { return s.Stripes.Degraded == 0 })
	selectClone := f.waitForRefusal(t, originalPath, clonePath)
	f.RequireExit(t, 3, f.GetUserProfile(site), selectClone...)
	f.RunAsAdmin(t, site, selectClone...)
	f.waitForRefusal(t, clonePath, originalPath)
	f.waitForStatus(t, func(s status) bool {
		require.Empty(t, s.findWarning("duplicate_node", fmt.Sprintf("%q is refused", clonePath)), "the selected copy is to be stopped")
		return true
	})
	originalDisks := filepath.Join(f.Directory, "sites", site, "disk*")
	fenced := listFragments(t, originalDisks)
	require.Greater(t, len(fenced), len(cloned))
	requireComplete()
	f.saveFiles(t, 2)
	require.Equal(t, fenced, listFragments(t, originalDisks), "the fenced store has changed its disks")

	t.Log("When the clone stops, its groups count as unreadable until the original has been selected again.")
	require.NoError(t, f.KillClone(t.Context(), process))
	f.waitForStatus(t, func(s status) bool { return s.Stripes.Degraded > 0 })
	f.RunAsAdmin(t, site, f.waitForRefusal(t, clonePath, originalPath)...)
	requireComplete()
	for _, lostSite := range []string{"site04", "site05"} {
		require.NoError(t, f.DestroyTarget(t.Context(), lostSite))
	}
	f.requireRestorable(t)
}

func TestClonedGatewayAndAgent(t *testing.T) {
	t.Parallel()
	f := startFederation(t, 1)
	directory := f.WriteFiles(t, "data", map[string][]byte{"file": []byte("content")})
	requireServed := func() {
		f.RunAsUser(t, owner, "publish", directory, "--name", "data")
		require.Equal(t, "content", string(f.RunAsUser(t, owner, "cat", "data:file").Stdout))
	}
	requireServed()
	for _, role := range []string{"gateway", "agent"} {
		require.NoError(t, f.CloneNode(owner+"-"+role))
		require.NoError(t, f.StartClone(owner+"-"+role))
		f.waitForRefusal(t, filepath.Join(f.Directory, "sites", owner, "config", role+".toml"),
			filepath.Join(f.GetCloneDirectory(owner+"-"+role), "node.toml"))
		require.NoError(t, f.KillClone(t.Context(), owner+"-"+role))
		requireServed()
	}
	require.Zero(t, f.countLogLines(t, owner+"-agent-clone", "serving"))
	f.waitForStatus(t, func(s status) bool { return s.findWarning("duplicate_node", "") == "" })

	t.Log("An agent that moves to another machine takes over, and the first machine stays fenced.")
	const process = owner + "-agent"
	originalPath, clonePath := f.getConfigPaths(owner, "agent")
	require.NoError(t, f.KillTarget(t.Context(), process))
	require.NoError(t, f.CloneNode(process))
	require.NoError(t, f.StartClone(process))
	f.waitForLogLines(t, process+"-clone", grantMessage, 1)
	requireServed()
	require.NoError(t, f.KillClone(t.Context(), process))
	require.NoError(t, f.StartTarget(t.Context(), process))
	f.RunAsAdmin(t, owner, f.waitForRefusal(t, clonePath, originalPath)...)
	requireServed()
}
