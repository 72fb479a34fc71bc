// Package grants tests grants, audits, read-only profiles and file lists on real processes.
package grants

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const owner, second, third, fourth, fifth = "site01", "site02", "site03", "site04", "site05"

func TestMain(m *testing.M) { simtest.RunTests(m) }

// study is one test's view of the shared federation. Its collection and project have their own names.
type study struct {
	*simtest.Federation
	t                   *testing.T
	collection, project string
}

func TestSharing(t *testing.T) {
	federation := simtest.Start(t, sim.NewTopology(5))
	for _, test := range []struct {
		name string
		run  func(*study)
	}{
		{"change", checkGrantChanges}, {"namesake", checkRevocationOfNamesake}, {"fence", checkGrantsDuringRevocations},
		{"readers", checkAuditOfReaders}, {"paths", checkAuditOfManyPaths}, {"lists", checkPipedLists},
		{"group", checkAuditOfCollectionNamedGroup},
		{"profile", checkReadOnlyProfile}, // It restarts a gateway, so it is last.
	} {
		t.Run(test.name, func(t *testing.T) {
			s := &study{Federation: federation, t: t, collection: test.name, project: test.name + "-study"}
			s.runAsOwner("project", "create", s.project)
			test.run(s)
		})
	}
}

func (s *study) runAsOwner(arguments ...string) sim.CommandResult {
	s.t.Helper()
	return s.RunAsUser(s.t, owner, arguments...)
}

// publishFiles publishes paths, each with its own path as content.
func (s *study) publishFiles(paths ...string) {
	files := map[string][]byte{}
	for _, path := range paths {
		files[path] = []byte(path)
	}
	s.runAsOwner("publish", s.WriteFiles(s.t, s.collection, files), "--name", s.collection)
}

// pipeList runs a command of the owner with list as --files-from, and returns its file_count.
func (s *study) pipeList(list []byte, arguments ...string) int {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), simtest.Timeout)
	defer cancel()
	process := s.NewCommand(ctx, s.GetUserProfile(owner), append(arguments, "--json", "--files-from", "-")...)
	var stderr strings.Builder
	process.Stdin, process.Stderr = bytes.NewReader(list), &stderr
	stdout, err := process.Output()
	require.NoError(s.t, err, stderr.String())
	return decodeFileCount(s.t, stdout)
}

func decodeFileCount(t *testing.T, stdout []byte) int {
	return simtest.DecodeLines[struct {
		FileCount int `json:"file_count"`
	}](t, sim.CommandResult{Stdout: stdout})[0].FileCount
}

func generatePaths(count int) (paths []string) {
	for i := range count {
		paths = append(paths, fmt.Sprintf("f%05d", i))
	}
	return paths
}

func joinLines(lines []string) []byte { return []byte(strings.Join(lines, "\n")) }
