package upgrade

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const (
	repositoryRoot = "../.."

	// The faulty build has rejectionRule before the first rejectionAnchor after the signature of CommitStripe.
	commitSourcePath = "internal/state/durability/contentstate/commit.go"
	rejectionAnchor  = "\tif err := placement.Validate("
	rejectedPath     = "rejected"
	rejectionRule    = `	for _, item := range items {
		if string(item.File.Path) == "` + rejectedPath + `" {
			return errcode.New(errcode.Invalid, "the planted rule rejects stripe %d", stripe.Id)
		}
	}
`
)

func runTool(directory, name string, arguments ...string) error {
	tool := exec.Command(name, arguments...)
	tool.Dir = directory
	if output, err := tool.CombinedOutput(); err != nil {
		return fmt.Errorf("%s %q: %w: %s", name, arguments, err, output)
	}
	return nil
}

// release is the released commit whose highest version is federationVersion.
type release struct{ federationVersion int }

var releases = []release{{1}, {2}, {3}, {4}}

// This build runs beside compatibleReleases. A federation of one of obsoleteReleases stops to upgrade.
var obsoleteReleases, compatibleReleases = releases[:version.Minimum-1], releases[version.Minimum-1:]

func (r release) getExecutable(t *testing.T) string {
	return simtest.GetReleasedExecutable(t, r.federationVersion)
}

// getReleasedExecutable returns the binary of the release that supports only federation version 1.
func getReleasedExecutable(t *testing.T) string { return releases[0].getExecutable(t) }

// runForEachRelease runs test in parallel subtests.
func runForEachRelease(t *testing.T, selected []release, test func(*testing.T, release)) {
	t.Parallel()
	for _, previous := range selected {
		t.Run(fmt.Sprint("from version ", previous.federationVersion), func(t *testing.T) {
			t.Parallel()
			test(t, previous)
		})
	}
}

// buildFaultyExecutable builds this tree with rejectionRule, which makes a core reject the commit of a
// stripe that holds a file called rejectedPath.
func buildFaultyExecutable(t *testing.T) string {
	sourcePath, err := filepath.Abs(filepath.Join(repositoryRoot, commitSourcePath))
	require.NoError(t, err)
	source, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	const signature = ") CommitStripe("
	head, body, _ := strings.Cut(string(source), signature)
	require.True(t, strings.Contains(body, rejectionAnchor), "CommitStripe has no %q", rejectionAnchor)
	body = strings.Replace(body, rejectionAnchor, rejectionRule+rejectionAnchor, 1)

	directory := t.TempDir()
	faultyPath, overlayPath := filepath.Join(directory, "commit.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: faultyPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(faultyPath, []byte(head+signature+body), 0o600))
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	executable := filepath.Join(directory, "fedstore")
	err = runTool(repositoryRoot, "go", "build", "-overlay", overlayPath, "-o", executable, "./cmd/fedstore")
	require.NoError(t, err)
	return executable
}
