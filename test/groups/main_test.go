// Package groups tests groups, grants on collections, descriptions and deleted projects on nodes in virtual time.
package groups

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const (
	owner, deputy, member, outsider                     = "site01", "site02", "site03", "site04"
	exitFailure, exitUsage, exitDenied, exitUnavailable = 1, 2, 3, 4
)

// lab has the owner's collection "data", of which project "study" has the file "a".
type lab struct {
	*simtest.Federation
	t    *testing.T
	root string
}

type runFunc func(*testing.T, sim.Topology, func(*testing.T, *simtest.Federation))

func runLab(t *testing.T, runFederation runFunc, test func(*lab)) {
	t.Parallel()
	runFederation(t, sim.NewTopology(5), func(t *testing.T, federation *simtest.Federation) {
		l := &lab{federation, t, federation.WriteFiles(t, "data", map[string][]byte{"a": []byte("a1"), "b": []byte("b1")})}
		l.runCommand(owner, 0, "publish "+l.root+" --name data")
		l.runCommand(owner, 0, "project create study")
		l.runCommand(owner, 0, "project add study data:a")
		test(l)
	})
}

// runCommand runs line as the user of site, and returns its output and messages. A word @SITE stands for that user.
func (l *lab) runCommand(site string, expectedCode int, line string, arguments ...string) string {
	l.t.Helper()
	return l.runWithProfile(l.GetUserProfile(site), expectedCode, line, arguments...)
}

func (l *lab) runWithProfile(profile string, expectedCode int, line string, arguments ...string) string {
	l.t.Helper()
	words := strings.Fields(line)
	for i, word := range words {
		if site, isUser := strings.CutPrefix(word, "@"); isUser {
			words[i] = sim.GetUser(site)
		}
	}
	result := l.RequireExit(l.t, expectedCode, profile, append(words, arguments...)...)
	return string(result.Stdout) + string(result.Stderr)
}

func (l *lab) writeFile(path, content string) {
	require.NoError(l.t, os.WriteFile(filepath.Join(l.root, path), []byte(content), 0o644))
}
