// Package automation tests what scripts rely on: lists of failures, and the state of agents.
package automation

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

const site = "site01"

type failure struct {
	Path    string `json:"path"`
	PathHex string `json:"path_hex"`
	Code    int    `json:"code"`
}

type outcome struct {
	FileCount int       `json:"file_count"`
	Failures  []failure `json:"failures"`
}

func TestResultsListFailedPaths(t *testing.T) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(1), func(t *testing.T, f *simtest.Federation) {
		runFailingCommand := func(arguments ...string) (result outcome) {
			output, err := f.RunCommand(t.Context(), f.GetUserProfile(site), append(arguments, "--json")...)
			require.Error(t, err)
			require.NoError(t, json.Unmarshal(output.Stdout, &result), "%s", output.Stdout)
			return result
		}
		files := map[string][]byte{"a": []byte("a"), "b\xff": []byte("b")}
		published := f.RunAsUser(t, site, "publish", f.WriteFiles(t, "survey", files), "--name", "survey", "--json")
		require.NotContains(t, string(published.Stdout), "failures")
		f.RunAsUser(t, site, "project", "create", "study")
		require.Equal(t, outcome{2, []failure{{Path: "survey/absent", Code: 3}}},
			runFailingCommand("project", "add", "study", "survey:a", "survey:absent", "survey:b\xff"))

		outputDirectory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(outputDirectory, "b\xff"), []byte("edited"), 0o600))
		require.Equal(t, outcome{1, []failure{{"b\ufffd", "62ff", 1}}}, runFailingCommand("fetch", "survey:", outputDirectory))

		unsaved := runFailingCommand("project", "tag", "study", "v1").Failures
		require.Len(t, unsaved, 2)
		require.Equal(t, "survey/a", unsaved[0].Path)
	})
}

func TestAgentListShowsWhichAgentsRun(t *testing.T) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(1), func(t *testing.T, f *simtest.Federation) {
		getStatesByOwner := func(profile string) map[string]string {
			states := map[string]string{}
			for line := range bytes.Lines(f.RequireExit(t, 0, profile, "agent", "list", "--json").Stdout) {
				var row struct{ Owner, State string }
				require.NoError(t, json.Unmarshal(line, &row))
				states[row.Owner] = row.State
			}
			return states
		}
		user, admin, owner := f.GetUserProfile(site), f.GetAdminProfile(site), sim.GetUser(site)
		require.Equal(t, map[string]string{owner: "running"}, getStatesByOwner(user))
		require.Equal(t, map[string]string{owner: "running"}, getStatesByOwner(admin))
		colleague, err := f.AddUser(t.Context(), site, "colleague")
		require.NoError(t, err)
		require.Empty(t, getStatesByOwner(colleague))

		require.NoError(t, f.KillTarget(t.Context(), site+"-agent"))
		time.Sleep(time.Second)
		require.Equal(t, map[string]string{owner: "stopped"}, getStatesByOwner(user))
		directory := f.WriteFiles(t, "survey", map[string][]byte{"a": nil})
		refusal := f.RequireExit(t, 4, user, "publish", directory, "--name", "survey", "--timeout", "3s")
		require.Equal(t, 1, bytes.Count(refusal.Stderr, []byte("is stopped, or cannot reach its gateway")), "%s", refusal.Stderr)

		require.NoError(t, f.KillTarget(t.Context(), site+"-gateway"))
		require.Equal(t, map[string]string{owner: "unknown"}, getStatesByOwner(user))
		f.RunAsAdmin(t, site, "user", "revoke-credentials", "researcher")
		require.Equal(t, map[string]string{owner: "revoked"}, getStatesByOwner(admin))
	})
}
