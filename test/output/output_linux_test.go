// Package output tests what a fetch leaves in its output directory, on real processes and on file
// systems that fail, fill up, fold case or lack shared locks.
package output

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/dev/bench/dataset"
	"github.com/fedstore/fedstore/internal/dev/disktest"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const ownerSite, readerSite = "site01", "site05"

func TestMain(m *testing.M) {
	syscall.Umask(0o022)
	simtest.RunTests(m)
}

// session is a collection and a project of its own on a shared federation.
type session struct {
	*simtest.Federation
	t                              *testing.T
	collection, project, directory string
	owner, reader                  string
}

// shareFiles publishes files, after change has been called with their directory, and grants them to the reader.
func (s *session) shareFiles(files map[string][]byte, change ...func()) {
	s.directory = s.WriteFiles(s.t, s.collection, files)
	for _, apply := range change {
		apply()
	}
	s.runAsOwner("publish", s.directory, "--name", s.collection)
	s.runAsOwner("project", "create", s.project)
	s.runAsOwner("project", "add", s.project, s.collection+":")
	s.runAsOwner("grant", s.project, sim.GetUser(readerSite))
}

func (s *session) runAsOwner(arguments ...string) sim.CommandResult {
	s.t.Helper()
	return s.RequireExit(s.t, 0, s.owner, arguments...)
}

func (s *session) fetchProject(expectedCode int, output string, flags ...string) sim.CommandResult {
	s.t.Helper()
	return s.RequireExit(s.t, expectedCode, s.reader, append([]string{"fetch", s.project + ":", output}, flags...)...)
}

func (s *session) requireFetched(output string) {
	s.t.Helper()
	require.NoError(s.t, dataset.CompareTrees(s.directory, filepath.Join(output, s.collection)))
	require.Empty(s.t, findTemporaryFiles(s.t, output))
}

func findTemporaryFiles(t *testing.T, directory string) (paths []string) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && strings.HasPrefix(entry.Name(), ".fedstore-") {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

func generateFiles(smallCount, largeSize int) map[string][]byte {
	files := map[string][]byte{"large": simtest.GenerateBytes(1, largeSize)}
	for i := range smallCount {
		files[fmt.Sprintf("d%d/f%04d", i%3, i)] = fmt.Appendf(nil, "content %d", i)
	}
	return files
}

func TestOutputDirectory(t *testing.T) {
	federation := simtest.Start(t, sim.NewTopology(5))
	for name, test := range map[string]func(*testing.T, *session){
		"shared-locks": testSharedLocks, "local-locks": testLocalLocks, "power-loss": testPowerLoss,
		"lost-writeback": testLostWriteback, "failed-sync": testFailedSync, "full": testFullDestination,
		"mirrored-case": testMirroredRenameOfCase,
		"folded-case":   testFoldedCase, "modes": testModes, "types": testTypeChanges, "overtaken": testOvertaken,
		"subset": testSubset, "descriptors": testDescriptorLimit,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, &session{
				Federation: federation, t: t, collection: name, project: name + "-study",
				owner: federation.GetUserProfile(ownerSite), reader: federation.GetUserProfile(readerSite),
			})
		})
	}
}

// fetchConcurrently starts one fetch for each of outputs, and compares the large file as each returns.
func (s *session) fetchConcurrently(outputs []string, expected []byte, flags ...string) (originBytes int64) {
	ctx, cancel := context.WithTimeout(s.t.Context(), simtest.Timeout)
	defer cancel()
	var total atomic.Int64
	var jobs errgroup.Group
	for i, output := range outputs {
		jobs.Go(func() error {
			time.Sleep(time.Duration(i) * 60 * time.Millisecond)
			result, err := s.RunCommand(ctx, s.reader,
				append([]string{"fetch", s.project + ":", output, "--json"}, flags...)...)
			if err != nil {
				return err
			}
			if actual, err := os.ReadFile(filepath.Join(output, s.collection, "large")); err != nil || !bytes.Equal(expected, actual) {
				return fmt.Errorf("job %d returned with a wrong file of %d bytes: %w", i, len(actual), err)
			}
			var counts struct {
				OriginBytes int64 `json:"origin_bytes"`
			}
			err = result.DecodeJSON(&counts)
			total.Add(counts.OriginBytes)
			return err
		})
	}
	require.NoError(s.t, jobs.Wait())
	return total.Load()
}

func testSharedLocks(t *testing.T, s *session) {
	files, output := generateFiles(30, 20<<20), t.TempDir()
	s.shareFiles(files)
	originBytes := s.fetchConcurrently(slices.Repeat([]string{output}, 24), files["large"])
	require.LessOrEqual(t, originBytes, int64(3*len(files["large"])))
	s.requireFetched(output)
}

func testLocalLocks(t *testing.T, s *session) {
	files, output := generateFiles(3, 20<<20), t.TempDir()
	// The kernel keeps the locks of each mount apart, like those of the nodes of a cluster.
	var mounts []string
	for range 12 {
		mounts = append(mounts, mountLoopback(t, output))
	}
	s.shareFiles(files)
	s.fetchConcurrently(mounts, files["large"], "--overwrite")
	s.requireFetched(output)
}

func testPowerLoss(t *testing.T, s *session) {
	disk := mountDisk(t)
	s.shareFiles(generateFiles(300, 3<<20), func() { require.NoError(t, os.Symlink("large", filepath.Join(s.directory, "link"))) })
	output := filepath.Join(disk.mountPoint, "new", "output")
	s.fetchProject(0, output)
	disk.cutPower()
	s.requireFetched(output)

	// Only a fetch of so many files uses syncfs.
	s.WriteFiles(t, s.collection, generateFiles(3000, 3<<20))
	s.runAsOwner("publish", s.directory, "--name", s.collection)
	s.runAsOwner("project", "update", s.project)
	output = filepath.Join(disk.mountPoint, "many")
	s.fetchProject(0, output)
	disk.cutPower()
	s.requireFetched(output)

	// Skipped files.
	output = filepath.Join(disk.mountPoint, "skipped")
	skippedPath := filepath.Join(output, s.collection, "large")
	require.NoError(t, os.MkdirAll(filepath.Dir(skippedPath), 0o755))
	require.NoError(t, os.WriteFile(skippedPath, simtest.GenerateBytes(1, 3<<20), 0o644))
	s.RequireExit(t, 0, s.reader, "fetch", s.project+":"+s.collection+"/large", output)
	disk.cutPower()
	actual, err := os.ReadFile(skippedPath)
	require.NoError(t, err)
	require.True(t, bytes.Equal(simtest.GenerateBytes(1, 3<<20), actual))
}

func testLostWriteback(t *testing.T, s *session) {
	disk, files := mountDisk(t), generateFiles(0, 1<<20)
	s.shareFiles(files)
	s.fetchProject(0, disk.mountPoint)
	// As after a failed writeback, the clean page cache is right and the disk is not.
	s.requireFetched(disk.mountPoint)
	disk.eraseBytes(files["large"][:4096])
	s.fetchProject(0, disk.mountPoint, "--overwrite")
	disk.cutPower()
	s.requireFetched(disk.mountPoint)
}

func testFailedSync(t *testing.T, s *session) {
	s.shareFiles(generateFiles(3, 1<<20))
	for _, operation := range []string{"fsync", "close"} {
		output := t.TempDir()
		mountPoint := mountModel(t, output, &modelFileSystem{failingOperation: operation})
		require.Contains(t, string(s.fetchProject(1, mountPoint).Stderr), "4 files failed", operation)
		require.NoFileExists(t, filepath.Join(output, s.collection, "large"))
		require.Empty(t, findTemporaryFiles(t, output))

		s.fetchProject(0, output)
		require.Contains(t, string(s.fetchProject(1, mountPoint).Stderr), "4 files failed", operation)
	}

	// A syncfs of FUSE does not reach its server, so it proves nothing about a large batch.
	s.WriteFiles(t, s.collection, generateFiles(1500, 1<<20))
	s.runAsOwner("publish", s.directory, "--name", s.collection)
	mountPoint := mountModel(t, t.TempDir(), &modelFileSystem{failingOperation: "fsync"})
	require.Contains(t, string(s.RequireExit(t, 1, s.owner, "fetch", s.collection+":", mountPoint).Stderr),
		"1501 files failed")
}

func testFullDestination(t *testing.T, s *session) {
	output := t.TempDir()
	if err := syscall.Mount("tmpfs", output, "tmpfs", 0, "size=1m"); err != nil {
		disktest.SkipOutsideCI(t, "mount tmpfs: %v", err)
	}
	defer func() { require.NoError(t, syscall.Unmount(output, 0)) }()
	s.shareFiles(generateFiles(600, 3<<20))
	for _, path := range []string{"/large", ""} {
		messages := string(s.RequireExit(t, 1, s.reader, "fetch", s.project+":"+s.collection+path, output).Stderr)
		require.Equal(t, 1, strings.Count(messages, "no space left on device"), messages)
		require.Len(t, findTemporaryFiles(t, output), 1)
	}
	require.NoError(t, syscall.Mount("tmpfs", output, "tmpfs", syscall.MS_REMOUNT, "size=8m"))
	s.fetchProject(0, output)
	s.requireFetched(output)
}

func testFoldedCase(t *testing.T, s *session) {
	s.shareFiles(map[string][]byte{
		"files/README": []byte("upper"), "files/readme": []byte("lower"), "other/f": nil,
		"directories/A/f": []byte("upper"), "directories/a/f": []byte("lower"),
	})
	for _, preservesCase := range []bool{true, false} {
		mountPoint := mountModel(t, t.TempDir(), &modelFileSystem{foldsCase: true, preservesCase: preservesCase})
		fetchPath := func(expectedCode int, path string) string {
			return string(s.RequireExit(t, expectedCode, s.owner, "fetch", s.collection+":"+path, mountPoint, "--overwrite").Stderr)
		}
		if preservesCase {
			fetchPath(0, "files/README")
			fetchPath(1, "files/readme")
		}
		for _, path := range []string{"files", "files", "directories", "directories"} {
			require.Contains(t, fetchPath(1, path), "case or Unicode form")
		}
		fetchPath(0, "other")
		if preservesCase {
			actual, err := os.ReadFile(filepath.Join(mountPoint, "files/README"))
			require.NoError(t, err)
			require.Equal(t, "upper", string(actual))
		}
	}
}

func testMirroredRenameOfCase(t *testing.T, s *session) {
	s.shareFiles(map[string][]byte{"Data/f": []byte("text")})
	mountPoint := mountModel(t, t.TempDir(), &modelFileSystem{foldsCase: true, preservesCase: true})
	arguments := []string{"fetch", s.collection + ":", mountPoint, "--mirror"}
	s.runAsOwner(arguments...)
	require.NoError(t, os.Rename(filepath.Join(s.directory, "Data"), filepath.Join(s.directory, "data")))
	s.runAsOwner("publish", s.directory, "--name", s.collection)
	s.RequireExit(t, 1, s.owner, arguments...)
	require.FileExists(t, filepath.Join(mountPoint, "Data/f"))

	require.NoError(t, os.RemoveAll(filepath.Join(mountPoint, "Data")))
	s.runAsOwner(arguments...)
	require.FileExists(t, filepath.Join(mountPoint, "data/f"))
}

func testModes(t *testing.T, s *session) {
	modes := map[string]fs.FileMode{".": 0o750, "private": 0o700, "private/f": 0o644, "open": 0o777, "open/f": 0o777}
	modificationTime := time.Unix(1_600_000_000, 5)
	s.shareFiles(map[string][]byte{"private/f": nil, "open/f": nil}, func() {
		for path, mode := range modes {
			require.NoError(t, os.Chmod(filepath.Join(s.directory, path), mode))
			require.NoError(t, os.Chtimes(filepath.Join(s.directory, path), modificationTime, modificationTime))
		}
	})
	requireModes := func(directory string, umask fs.FileMode, paths ...string) {
		for _, path := range paths {
			info, err := os.Stat(filepath.Join(directory, path))
			require.NoError(t, err)
			require.Equal(t, modes[path]&^umask, info.Mode().Perm(), path)
			require.True(t, modificationTime.Equal(info.ModTime()), path)
		}
	}
	paths, output := slices.Collect(maps.Keys(modes)), t.TempDir()
	require.Contains(t, string(s.fetchProject(0, output+"/masked", "--json").Stdout), `"file_count":2`)
	requireModes(filepath.Join(output, "masked", s.collection), 0o022, paths...)
	s.fetchProject(0, output+"/preserved", "--preserve-modes")
	requireModes(filepath.Join(output, "preserved", s.collection), 0, paths...)
	s.runAsOwner("fetch", s.collection+":", output+"/own")
	requireModes(output+"/own", 0, paths...)
	s.runAsOwner("fetch", s.collection+":private/f", output+"/one")
	requireModes(output+"/one", 0, ".", "private", "private/f")
}

func testTypeChanges(t *testing.T, s *session) {
	output := t.TempDir()
	s.shareFiles(map[string][]byte{"a": []byte("file"), "b/c/f": []byte("nested")}, func() {
		require.NoError(t, os.Symlink("a", filepath.Join(s.directory, "link")))
	})
	s.fetchProject(0, output)
	require.Empty(t, s.RequireExit(t, 2, s.reader, "cat", s.project+":"+s.collection+"/link").Stdout)
	s.fetchProject(2, output, "--at", "2030-01-01")

	for _, path := range []string{"a", "b", "link"} {
		require.NoError(t, os.RemoveAll(filepath.Join(s.directory, path)))
	}
	s.WriteFiles(t, s.collection, map[string][]byte{"a/f": []byte("nested"), "b": []byte("file"), "link/f": nil})
	s.runAsOwner("publish", s.directory, "--name", s.collection)
	s.RequireExit(t, 1, s.owner, "fetch", s.collection+":", filepath.Join(output, s.collection))
	s.RequireExit(t, 1, s.owner, "fetch", s.collection+":", filepath.Join(output, s.collection), "--overwrite")
	require.NoError(t, os.RemoveAll(filepath.Join(output, s.collection, "b")))
	s.runAsOwner("fetch", s.collection+":", filepath.Join(output, s.collection), "--overwrite")
	s.requireFetched(output)
}

func testOvertaken(t *testing.T, s *session) {
	files := generateFiles(3, 1<<20)
	files["kept"], files["removed"] = []byte("present before"), []byte("written by the fetch")
	s.shareFiles(files)
	output := t.TempDir()
	s.RequireExit(t, 0, s.reader, "fetch", s.project+":"+s.collection+"/kept", output)
	reader, err := client.Open(s.reader, client.Options{})
	require.NoError(t, err)
	defer reader.Close()

	// The origin has changed, so the first version fails. The project follows before the fetch ends.
	s.WriteFiles(t, s.collection, map[string][]byte{"large": simtest.GenerateBytes(2, 1<<20)})
	var leftovers []string
	updateErrors := make(chan error, 1)
	result, err := reader.Fetch(t.Context(), client.Target{Name: s.project}, output, client.FetchOptions{
		ReportLeftover: func(path string) { leftovers = append(leftovers, path) },
		ReportFailure: func(client.FileFailure) {
			err := errors.Join(os.Remove(filepath.Join(s.directory, "kept")),
				os.Remove(filepath.Join(s.directory, "removed")))
			for _, arguments := range [][]string{
				{"publish", s.directory, "--name", s.collection},
				{"project", "remove", s.project, s.collection + "/kept", s.collection + "/removed"},
				{"project", "update", s.project},
			} {
				_, commandErr := s.RunCommand(t.Context(), s.owner, arguments...)
				err = errors.Join(err, commandErr)
			}
			updateErrors <- err
		},
	})
	require.NoError(t, err)
	require.NoError(t, <-updateErrors)
	require.EqualValues(t, 4, result.FileCount)
	require.Equal(t, []string{s.collection + "/kept"}, leftovers)
	require.Contains(t, string(s.fetchProject(0, output).Stderr), s.collection+"/kept")
	require.NoError(t, os.Remove(filepath.Join(output, s.collection, "kept")))
	s.requireFetched(output)
}

func testSubset(t *testing.T, s *session) {
	s.shareFiles(map[string][]byte{"a/x.csv": {1}, "a/y": {2}, "a.b/x.csv": {3}, "b/c/y": {4}, "z": {5}}, func() {
		require.NoError(t, os.Chmod(filepath.Join(s.directory, "b"), 0o700))
	})
	listPath := filepath.Join(t.TempDir(), "list")
	require.NoError(t, os.WriteFile(listPath, []byte("subset/b/c\nsubset/a/x.csv\nsubset/absent\n"), 0o600))
	for _, test := range []struct {
		flags        []string
		expectedCode int
		expected     string
	}{
		{[]string{"--files-from", listPath}, 3, "subset/a/x.csv\nsubset/b/c/y\n"},
		{[]string{"--name", "*.csv"}, 0, "subset/a.b/x.csv\nsubset/a/x.csv\n"},
		{[]string{"--name", "y", "--files-from", listPath}, 3, "subset/b/c/y\n"},
		{[]string{"--name", "absent"}, 3, ""},
	} {
		output := t.TempDir()
		plan := s.fetchProject(test.expectedCode, output+"/dry", append(test.flags, "--dry-run")...)
		require.Equal(t, test.expected, string(plan.Stdout))
		s.fetchProject(test.expectedCode, output, test.flags...)
		var expected, actual []string
		for _, path := range strings.Fields(test.expected) {
			for ; path != "."; path = filepath.Dir(path) {
				expected = append(expected, path)
			}
		}
		require.NoError(t, fs.WalkDir(os.DirFS(output), ".", func(path string, entry fs.DirEntry, err error) error {
			if path == "subset/b" {
				info, err := entry.Info()
				require.NoError(t, err)
				require.Equal(t, fs.FileMode(0o700), info.Mode().Perm())
			}
			actual = append(actual, path)
			return err
		}))
		slices.Sort(expected)
		require.ElementsMatch(t, slices.Compact(expected), actual[1:], test.flags)
	}
	s.RequireExit(t, 2, s.reader, "fetch", s.project+":subset/a", t.TempDir(), "--files-from", listPath)
}
