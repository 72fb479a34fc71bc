package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestRehashAndMoveAreRefusedUntilTheyAreSupported(t *testing.T) {
	t.Parallel()
	simtest.AcquireSlot(t)
	released, current := releases[2].getExecutable(t), simtest.GetExecutable()
	f := startFederation(t, newTopology(3, 3), released)
	files := map[string][]byte{"file": []byte("content")}
	formerRoot, nextRoot := f.WriteFiles(t, "former", files), f.WriteFiles(t, "next", files)
	runPublish := func(expectedCode int, arguments ...string) (stderr string) {
		arguments = append([]string{"publish", "--name", "survey"}, arguments...)
		result, err := f.WithExecutable(current).RunCommand(t.Context(), f.GetUserProfile(originSite), arguments...)
		require.NoError(t, expectExit(expectedCode, result, err))
		return string(result.Stderr)
	}
	runPublish(0, formerRoot)
	for _, flag := range []string{"--rehash", "--move"} {
		require.Contains(t, runPublish(4, formerRoot, flag), "upgrade it")
	}

	f.restartNodes(t, current, originSite, "agent")
	runPublish(0, formerRoot, "--rehash")
	// A core of 6960906 would take the move for an ordinary registration.
	require.Contains(t, runPublish(4, formerRoot, "--move", "--timeout", "5s"), "federation version 4")

	for _, site := range f.listSites() {
		f.restartNodes(t, current, site, allRoles...)
		f.waitUntilRecovered(t, site)
	}
	f.waitForStatus(t, originSite, isActivated)
	runPublish(0, nextRoot, "--move")
	f.restartNodes(t, released, originSite, "agent")
	require.Contains(t, runPublish(1, nextRoot), "needs an upgrade")
}

func TestUnlinkedFileThatAnEarlierAgentIndexedIsNotServed(t *testing.T) {
	t.Parallel()
	simtest.AcquireSlot(t)
	const name = ".nfs000000000209a1b400000001"
	f := startFederation(t, newTopology(3, 3), releases[2].getExecutable(t))
	root := f.WriteFiles(t, "survey", map[string][]byte{"kept": nil, name: []byte("excluded")})
	f.RunAsUser(t, originSite, "publish", root, "--name", "survey")
	f.RunAsUser(t, originSite, "project", "create", "study")
	f.RunAsUser(t, originSite, "project", "add", "study", "survey:")
	f.RunAsUser(t, originSite, "cat", "study:survey/"+name)

	f.restartNodes(t, simtest.GetExecutable(), originSite, "agent")

	f.RequireExit(t, 5, f.GetUserProfile(originSite), "cat", "study:survey/"+name)
	f.RunAsUser(t, originSite, "project", "update", "study")
	require.NotContains(t, string(f.RunAsUser(t, originSite, "find", "study:").Stdout), name)
}
