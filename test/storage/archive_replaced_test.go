package storage

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
)

const shreddedPath = "runs/2026/c.raw"

func (f *fixture) shredOriginals() {
	f.writeFile(shreddedPath, []byte("shredded"))
	f.publishRoot()
	f.removeOriginals("runs")
	f.publishRoot()
}

// touchOriginal sets and indexes the mtime of shreddedPath.
func (f *fixture) touchOriginal(mtimeSeconds int64) {
	require.NoError(f.t, os.Chtimes(f.getPath(shreddedPath), time.Time{}, time.Unix(mtimeSeconds, 0)))
	f.publishRoot()
}

func (f *fixture) refreshMirror(name, mirror string, flags ...string) sim.CommandResult {
	return f.RunAsUser(f.t, readerSite, append([]string{"fetch", name + ":", mirror, "--mirror"}, flags...)...)
}

func TestMirrorKeepsAShreddedFileThatWasTouchedAroundItsArchive(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		expected, directory := f.files[shreddedPath], t.TempDir()
		refreshMirrors := func(mirrors ...string) {
			for _, mirror := range mirrors {
				f.refreshMirror("lab", filepath.Join(directory, mirror))
			}
		}
		f.touchOriginal(9e8)
		f.runAsOwner("grant", "lab", sim.GetUser(readerSite))
		refreshMirrors("always", "before-archive")
		f.runAsOwner("archive", "lab:runs")
		f.touchOriginal(9e8 + 1)
		refreshMirrors("always", "between-touches")
		f.touchOriginal(9e8 + 2)
		refreshMirrors("always", "after-touches")
		f.shredOriginals()
		for _, mirror := range []string{"always", "before-archive", "between-touches", "after-touches"} {
			refreshMirrors(mirror)
			require.Equal(t, expected, readFiles(t, filepath.Join(directory, mirror))[shreddedPath], mirror)
		}
	})
}

func TestMirrorKeepsAShreddedFileThatWasTouchedBetweenItsLastRunAndTheArchive(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		expected, mirrors := f.files[shreddedPath], []string{t.TempDir(), t.TempDir(), t.TempDir()}
		f.publishRoot()
		f.runAsOwner("grant", "lab", sim.GetUser(readerSite))
		for i, mirror := range mirrors {
			f.refreshMirror("lab", mirror)
			f.touchOriginal(9e8 + int64(i))
		}
		f.runAsOwner("archive", "lab:runs")
		// This mirror has only the replacement, which has a first mtime too.
		lateMirror := t.TempDir()
		f.writeFile(shreddedPath, []byte("shredded"))
		f.publishRoot()
		f.touchOriginal(8e8)
		f.refreshMirror("lab", lateMirror)
		f.shredOriginals()
		for _, mirror := range mirrors {
			f.refreshMirror("lab", mirror)
			require.Equal(t, expected, readFiles(t, mirror)[shreddedPath])
		}
		f.refreshMirror("lab", lateMirror)
		require.NoFileExists(t, filepath.Join(lateMirror, shreddedPath))

		f.runAsOwner("unprotect", "lab:"+shreddedPath, "--archived")
		f.refreshMirror("lab", mirrors[0])
		require.NoFileExists(t, filepath.Join(mirrors[0], shreddedPath))
	})
}

func TestMirrorOfAProjectKeepsAShreddedFileUntilItsRemovalOrRelease(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		mirrors := map[string]string{"study": t.TempDir(), "review": t.TempDir()}
		f.runAsOwner("archive", "lab:runs")
		f.touchOriginal(9e8)
		for project, mirror := range mirrors {
			f.runAsOwner("project", "create", project)
			f.runAsOwner("project", "add", project, "lab:runs", "lab:notes.txt")
			f.runAsOwner("grant", project, sim.GetUser(readerSite))
			f.refreshMirror(project, mirror)
		}
		expected := readFiles(t, mirrors["study"])["lab/"+shreddedPath]
		require.NotEmpty(t, expected)
		f.shredOriginals()
		for project, mirror := range mirrors {
			f.runAsOwner("project", "update", project)
			require.NotContains(t, f.fetchFiles(readerSite, project+":"), shreddedPath)
			require.NotContains(t, string(f.refreshMirror(project, mirror, "--dry-run").Stdout), shreddedPath)
			require.Contains(t, string(f.refreshMirror(project, mirror).Stderr), shreddedPath)
			require.Equal(t, expected, readFiles(t, mirror)["lab/"+shreddedPath])
		}

		f.runAsOwner("project", "remove", "review", "lab:runs")
		f.refreshMirror("review", mirrors["review"])
		require.NoFileExists(t, filepath.Join(mirrors["review"], "lab", shreddedPath))
		f.runAsOwner("unprotect", "lab:"+shreddedPath, "--archived")
		f.refreshMirror("study", mirrors["study"])
		require.NoFileExists(t, filepath.Join(mirrors["study"], "lab", shreddedPath))
	})
}

func TestCatWarnsOfAReplacedVersion(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		f.runAsOwner("archive", "lab:runs")
		f.shredOriginals()
		require.Contains(t, string(f.runAsOwner("cat", "lab:"+shreddedPath).Stderr), "overwritten before its deletion")
		require.Empty(t, f.runAsOwner("cat", "lab:runs/2025/a.raw").Stderr)
	})
}

func TestCatAndFetchRecordTheirReadPositions(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		f.publishRoot()
		f.runAsOwner("grant", "lab", sim.GetUser(readerSite))
		directory := filepath.Join(f.GetUserProfile(readerSite), "read-positions-v1")
		for _, command := range [][]string{{"cat", "lab:notes.txt"}, {"fetch", "lab:", t.TempDir()}} {
			require.NoError(t, os.RemoveAll(directory))
			f.RunAsUser(t, readerSite, command...)
			positions, err := os.ReadDir(directory)
			require.NoError(t, err, command[0])
			require.Len(t, positions, 3, "%s reads the access group, the durability group and one shard", command[0])
		}
	})
}

func TestAdditionSharesAReplacedVersionOnlyFromANamedSnapshot(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		const deletedPath = "runs/2025/a.raw"
		expected := f.files[shreddedPath]
		f.runAsOwner("archive", "lab:runs/2026")
		f.runAsOwner("protect", "lab:")
		f.shredOriginals()
		f.runAsOwner("project", "create", "study")
		f.runAsOwner("grant", "study", sim.GetUser(readerSite))
		result, err := f.RunCommand(t.Context(), f.GetUserProfile(ownerSite), "project", "add", "study", "lab:"+shreddedPath)
		require.Error(t, err)
		require.Contains(t, string(result.Stderr), "overwritten before its deletion")
		f.runAsOwner("project", "add", "study", "lab:runs")
		shared := f.fetchFiles(readerSite, "study:")
		require.Contains(t, shared, deletedPath)
		require.NotContains(t, shared, shreddedPath)
		f.runAsOwner("project", "add", "study", "lab:"+shreddedPath, "--snapshot", "0")
		require.Equal(t, expected, f.fetchFiles(readerSite, "study:")[shreddedPath])
	})
}

func TestUndoOfAReleaseRevealsNoVersionThatWasReplacedMeanwhile(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		f.runAsOwner("archive", "lab:runs")
		f.runAsOwner("unprotect", "lab:runs", "--archived")
		f.shredOriginals()
		f.runAsOwner("unprotect", "lab:runs", "--undo")
		f.runAsOwner("grant", "lab", sim.GetUser(readerSite))
		paths := slices.Collect(maps.Keys(f.fetchFiles(readerSite, "lab:")))
		require.Contains(t, paths, "runs/2025/a.raw")
		require.NotContains(t, paths, shreddedPath)
		require.Contains(t, string(f.runAsOwner("cat", "lab:"+shreddedPath).Stderr), "overwritten before its deletion")
	})
}
