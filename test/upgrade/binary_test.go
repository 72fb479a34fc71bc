package upgrade

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/version"
)

const (
	repositoryRoot = "../.."

	// The faulty build has rejectionRule before the first rejectionAnchor after the signature of commitStripe.
	commitSourcePath = "internal/state/durability/commit.go"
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

// release is a released commit, and the highest federation version that it supports.
type release struct {
	federationVersion int
	buildExecutable   func() (string, error)
}

var releases = []release{
	newRelease(1, "35c7da358253af0295a44ca4ba2e452f01daef46", "FEDSTORE_TEST_RELEASED_BINARY"),
	newRelease(2, "cbb6760091f3aa24f9b0e8f82866625bc0662d63", "FEDSTORE_TEST_RELEASED_V2_BINARY"),
	newRelease(3, "6960906ffd9a36d72ca518e225e9e6988a0d92fe", "FEDSTORE_TEST_RELEASED_V3_BINARY"),
}

// This build runs beside compatibleReleases. A federation of one of obsoleteReleases stops to upgrade.
var obsoleteReleases, compatibleReleases = releases[:version.Minimum-1], releases[version.Minimum-1:]

// newRelease takes the binary from the environment variable, if that is set.
func newRelease(federationVersion int, commit, variable string) release {
	build := func() (string, error) { return buildReleasedExecutable(commit, variable) }
	return release{federationVersion, sync.OnceValues(build)}
}

func (r release) getExecutable(t *testing.T) string {
	executable, err := r.buildExecutable()
	require.NoError(t, err)
	return executable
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

// buildReleasedExecutable keeps its result in the user's cache directory for later runs.
func buildReleasedExecutable(releasedCommit, releasedVariable string) (string, error) {
	if executable := os.Getenv(releasedVariable); executable != "" {
		return filepath.Abs(executable)
	}
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	cacheDirectory = filepath.Join(cacheDirectory, "fedstore-test")
	executable := filepath.Join(cacheDirectory, releasedCommit+"-"+runtime.Version()+"-"+runtime.GOARCH)
	if _, err := os.Stat(executable); err == nil {
		return executable, nil
	}
	if err := os.MkdirAll(cacheDirectory, 0o700); err != nil {
		return "", err
	}
	directory, err := os.MkdirTemp(cacheDirectory, "build-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(directory)
	archivePath := filepath.Join(directory, "source.tar")
	if err := runTool(repositoryRoot, "git", "archive", "--output", archivePath, releasedCommit); err != nil {
		return "", fmt.Errorf("commit %s is missing; run 'git fetch --unshallow', or set %s to its binary: %w",
			releasedCommit, releasedVariable, err)
	}
	if err := runTool(directory, "tar", "-xf", archivePath); err != nil {
		return "", err
	}
	if err := runTool(directory, "go", "build", "-buildvcs=false", "-o", "fedstore", "./cmd/fedstore"); err != nil {
		return "", err
	}
	return executable, os.Rename(filepath.Join(directory, "fedstore"), executable)
}

// buildFaultyExecutable builds this tree with rejectionRule, which makes a core reject the commit of a
// stripe that holds a file called rejectedPath.
func buildFaultyExecutable(t *testing.T) string {
	sourcePath, err := filepath.Abs(filepath.Join(repositoryRoot, commitSourcePath))
	require.NoError(t, err)
	source, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	const signature = ") commitStripe("
	head, body, _ := strings.Cut(string(source), signature)
	require.True(t, strings.Contains(body, rejectionAnchor), "commitStripe has no %q", rejectionAnchor)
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
