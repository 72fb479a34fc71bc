package upgrade

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"fmt"
	"os"
	"path/filepath"

	"github.com/fedstore/fedstore/internal/dev/bench/dataset"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

// commandRunner runs a command, and returns an error unless it has expectedCode.
type commandRunner func(expectedCode int, arguments ...string) (sim.CommandResult, error)

// newRunner returns a runner that acts as the user of site, with executable as the client.
func (f *federation) newRunner(ctx context.Context, executable, site string) commandRunner {
	return func(expectedCode int, arguments ...string) (sim.CommandResult, error) {
		result, err := f.WithExecutable(executable).RunCommand(ctx, f.GetUserProfile(site), arguments...)
		if err := expectExit(expectedCode, result, err); err != nil {
			return result, fmt.Errorf("%q by %s at %s: %w", arguments, executable, site, err)
		}
		return result, nil
	}
}

// job is a directory that the user of ownerSite shares with the user of readerSite.
type job struct {
	collection, directory string
	ownerSite, readerSite string
}

func (j job) getProject() string { return j.collection + "-project" }

// countFiles returns the number and total size of the regular files.
func (j job) countFiles() (counts fileCounts, err error) {
	err = filepath.Walk(j.directory, func(_ string, info os.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			counts.FileCount++
			counts.TotalBytes += info.Size()
		}
		return err
	})
	return counts, err
}

type fileCounts struct {
	FileCount  int   `json:"file_count"`
	TotalBytes int64 `json:"total_bytes"`
}

func (j job) checkCounts(description string, actual fileCounts) error {
	expected, err := j.countFiles()
	if err == nil && actual != expected {
		err = fmt.Errorf("%s of %s: %+v, expected %+v", description, j.collection, actual, expected)
	}
	return err
}

func (j job) publishDirectory(owner commandRunner) error {
	result, err := owner(0, "publish", j.directory, "--name", j.collection, "--json")
	if err != nil {
		return err
	}
	var actual fileCounts
	if err := result.DecodeJSON(&actual); err != nil {
		return err
	}
	return j.checkCounts("published files", actual)
}

// protectCollection checks the listing, because the counts of a released node omit what an interrupted attempt saved.
func (j job) protectCollection(owner commandRunner) error {
	if _, err := owner(0, "protect", j.collection+":"); err != nil {
		return err
	}
	result, err := owner(0, "ls", "-r", j.collection+":", "--json")
	if err != nil {
		return err
	}
	var actual fileCounts
	for line := range bytes.Lines(result.Stdout) {
		var entry struct {
			Type    string
			Size    int64
			Durable bool
		}
		if err := json.Unmarshal(line, &entry); err != nil {
			return err
		}
		if entry.Type == "file" && entry.Durable {
			actual.FileCount++
			actual.TotalBytes += entry.Size
		}
	}
	return j.checkCounts("durable files", actual)
}

// shareDirectory publishes, grants and protects the directory.
func (j job) shareDirectory(owner commandRunner) error {
	if err := j.publishDirectory(owner); err != nil {
		return err
	}
	for _, arguments := range [][]string{
		{"project", "create", j.getProject()},
		{"project", "add", j.getProject(), j.collection + ":"},
		{"grant", j.getProject(), sim.GetUser(j.readerSite)},
	} {
		if _, err := owner(0, arguments...); err != nil {
			return err
		}
	}
	return j.protectCollection(owner)
}

// fetchProject fetches the project from source, and compares it with the directory.
func (j job) fetchProject(reader commandRunner, source string) error {
	return j.fetchTree(reader, j.getProject(), j.collection, source)
}

// restoreCollection fetches the collection from fragments, and compares it with the directory.
func (j job) restoreCollection(owner commandRunner) error {
	return j.fetchTree(owner, j.collection, "", "durable")
}

func (j job) fetchTree(run commandRunner, name, pathPrefix, source string) error {
	outputDirectory, err := os.MkdirTemp("", "fedstore-output-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(outputDirectory)
	if _, err := run(0, "fetch", name+":", outputDirectory, "--source", source); err != nil {
		return err
	}
	return dataset.CompareTrees(j.directory, filepath.Join(outputDirectory, pathPrefix))
}

func (j job) revokeGrant(owner commandRunner) error {
	_, err := owner(0, "revoke", j.getProject(), sim.GetUser(j.readerSite))
	return err
}

// checkDenied returns an error unless a fetch of the project is denied and writes no file.
func (j job) checkDenied(reader commandRunner) error {
	outputDirectory, err := os.MkdirTemp("", "fedstore-output-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(outputDirectory)
	if _, err := reader(exitDenied, "fetch", j.getProject()+":", outputDirectory); err != nil {
		return err
	}
	counts, err := job{directory: outputDirectory}.countFiles()
	if err == nil && counts.FileCount > 0 {
		err = fmt.Errorf("a denied fetch of %s wrote %d files", j.getProject(), counts.FileCount)
	}
	return err
}

// writeJob creates the directory of a job, with a file of each size in sizeByPath. The name of the
// collection and the path determine the content.
func (f *federation) writeJob(collection, ownerSite, readerSite string, sizeByPath map[string]int) (job, error) {
	created := job{collection, filepath.Join(f.PublishRoot, collection), ownerSite, readerSite}
	for path, size := range sizeByPath {
		data := make([]byte, size)
		_, _ = rand.NewChaCha8(sha256.Sum256([]byte(collection + ":" + path))).Read(data) // never fails
		path = filepath.Join(created.directory, path)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, data, 0o644)); err != nil {
			return created, err
		}
	}
	return created, nil
}

// saveJob writes and shares a job, with executable as the client.
func (f *federation) saveJob(
	t *testing.T, executable, collection, ownerSite, readerSite string, sizeByPath map[string]int,
) job {
	t.Helper()
	saved, err := f.writeJob(collection, ownerSite, readerSite, sizeByPath)
	require.NoError(t, err)
	require.NoError(t, saved.shareDirectory(f.newRunner(t.Context(), executable, ownerSite)))
	return saved
}

// smallFiles fit in one stripe.
var smallFiles = map[string]int{"large": 600 << 10, "directory/small": 100, "directory/empty": 0}
