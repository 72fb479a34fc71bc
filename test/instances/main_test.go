// Package instances tests, on real processes, that one process at a time acts as a store, gateway or agent.
package instances

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const (
	owner     = "site01"
	diskCount = 3
)

var selectCommandPattern = regexp.MustCompile(`'fedstore (node select [^']+)'`)

func TestMain(m *testing.M) { simtest.RunTests(m) }

type federation struct {
	*simtest.Federation
	// files is the content of the collection "data".
	files map[string][]byte
}

func startFederation(t *testing.T, siteCount int) *federation {
	topology := sim.NewTopology(siteCount)
	topology.RoundTripMS = new(1.0)
	for index := range topology.Sites {
		topology.Sites[index].DiskCount = new(diskCount)
	}
	return &federation{simtest.Start(t, topology), map[string][]byte{}}
}

// saveFiles protects fileCount new files, each in its own stripe.
func (f *federation) saveFiles(t *testing.T, fileCount int) {
	for range fileCount {
		path := fmt.Sprint("file", len(f.files))
		f.files[path] = simtest.GenerateBytes(byte(len(f.files)), 100_000)
		directory := f.WriteFiles(t, "data", map[string][]byte{path: f.files[path]})
		f.RunAsUser(t, owner, "publish", directory, "--name", "data")
		f.RunAsUser(t, owner, "protect", "data:"+path, "--timeout", simtest.Timeout.String())
	}
}

func (f *federation) requireRestorable(t *testing.T) {
	for path, expected := range f.files {
		require.Equal(t, expected, f.RunAsUser(t, owner, "cat", "data:"+path, "--source", "durable").Stdout, path)
	}
}

type status struct {
	sim.Health
	FederationVersion int `json:"federation_version"`
	Warnings          []struct{ Kind, Message string }
}

// findWarning returns the message of a warning whose kind begins with kind and that contains text, or "".
func (s status) findWarning(kind, text string) string {
	for _, warning := range s.Warnings {
		if strings.HasPrefix(warning.Kind, kind) && strings.Contains(warning.Message, text) {
			return warning.Message
		}
	}
	return ""
}

func (f *federation) waitForStatus(t *testing.T, condition func(status) bool) (current status) {
	t.Helper()
	simtest.WaitUntil(t, func() error {
		current = status{}
		err := f.RunJSON(t.Context(), f.GetAdminProfile(owner), &current, "status")
		if err == nil && !condition(current) {
			err = fmt.Errorf("the status is %+v", current)
		}
		return err
	})
	return current
}

// getConfigPaths returns the configuration files of a node and of its clone.
func (f *federation) getConfigPaths(site, role string) (original, clone string) {
	return filepath.Join(f.Directory, "sites", site, "config", role+".toml"),
		filepath.Join(f.GetCloneDirectory(site+"-"+role), "node.toml")
}

// waitForRefusal waits until status names the holder and the refused copy by their configuration files. It
// returns the arguments of the command that status offers.
func (f *federation) waitForRefusal(t *testing.T, holderPath, refusedPath string) []string {
	t.Helper()
	var message string
	f.waitForStatus(t, func(s status) bool {
		message = s.findWarning("duplicate_node", fmt.Sprintf("%q is refused", refusedPath))
		return strings.Contains(message, fmt.Sprintf("%q holds its epoch", holderPath))
	})
	return strings.Fields(selectCommandPattern.FindStringSubmatch(message)[1])
}

// countLogLines counts the lines of the log of process that contain text.
func (f *federation) countLogLines(t *testing.T, process, text string) int {
	log, err := os.ReadFile(filepath.Join(f.Directory, "logs", process+".log"))
	require.NoError(t, err)
	return strings.Count(string(log), text)
}

// waitForLogLines waits until countLogLines reaches expectedCount.
func (f *federation) waitForLogLines(t *testing.T, process, text string, expectedCount int) {
	t.Helper()
	simtest.WaitUntil(t, func() error {
		if count := f.countLogLines(t, process, text); count < expectedCount {
			return fmt.Errorf("%s has logged %q %d times, expected %d", process, text, count, expectedCount)
		}
		return nil
	})
}

// listFragments returns the fragment files on the disks that match diskPattern.
func listFragments(t *testing.T, diskPattern string) []string {
	paths, err := filepath.Glob(filepath.Join(diskPattern, "fragments", "*", "[0-9]*"))
	require.NoError(t, err)
	return paths
}
