package simtest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// releaseBuilders is by the highest federation version that a release supports.
var releaseBuilders = map[int]func() (string, error){
	1: newReleaseBuilder("35c7da358253af0295a44ca4ba2e452f01daef46", "FEDSTORE_TEST_RELEASED_BINARY"),
	2: newReleaseBuilder("cbb6760091f3aa24f9b0e8f82866625bc0662d63", "FEDSTORE_TEST_RELEASED_V2_BINARY"),
	3: newReleaseBuilder("6960906ffd9a36d72ca518e225e9e6988a0d92fe", "FEDSTORE_TEST_RELEASED_V3_BINARY"),
	4: newReleaseBuilder("359f116d1521d9f7c7686728933d05d36af298a9", "FEDSTORE_TEST_RELEASED_V4_BINARY"),
}

// repositoryRoot is relative to the packages in test/.
const repositoryRoot = "../.."

// GetReleasedExecutable returns the binary of the release that introduced federationVersion.
func GetReleasedExecutable(t testing.TB, federationVersion int) string {
	executable, err := releaseBuilders[federationVersion]()
	require.NoError(t, err)
	return executable
}

// newReleaseBuilder takes the binary from the environment variable, if that is set.
func newReleaseBuilder(commit, variable string) func() (string, error) {
	return sync.OnceValues(func() (string, error) { return buildReleasedExecutable(commit, variable) })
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

func runTool(directory, name string, arguments ...string) error {
	tool := exec.Command(name, arguments...)
	tool.Dir = directory
	if output, err := tool.CombinedOutput(); err != nil {
		return fmt.Errorf("%s %q: %w: %s", name, arguments, err, output)
	}
	return nil
}
