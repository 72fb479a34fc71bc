package upgrade

import (
	"testing"
	"time"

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

func TestEarlierAgentKeepsItsOtherCollectionsAfterAMove(t *testing.T) {
	const nextSite = "site02"
	s := startOwnedSurvey(t, releases[2], "1h", "file")
	s.getOutput(0, "publish", s.WriteFiles(t, "other", map[string][]byte{"file": nil}), "--name", "other")
	s.upgradeStopped(t)
	s.restartNodes(t, releases[2].getExecutable(t), originSite, "agent")
	s.getOutput(0, "protect", "survey:")
	s.getOutput(0, "transfer", "survey", "researcher@"+nextSite)
	s.RunAsUser(t, nextSite, "publish", s.WriteFiles(t, "next", map[string][]byte{"file": []byte("next")}), "--name", "survey", "--move")
	for round := range byte(4) {
		s.WriteFiles(t, "survey", map[string][]byte{"file": {round}})
		time.Sleep(time.Second) // The agent sends the change in the background.
		s.WriteFiles(t, "other", map[string][]byte{"file": {round}})
		s.getOutput(0, "protect", "other:")
		require.Equal(t, []byte{round}, s.RunAsUser(t, originSite, "cat", "other:file", "--source", "durable").Stdout)
		require.Equal(t, "next", string(s.RunAsUser(t, nextSite, "cat", "survey:file").Stdout))
	}
}
