package storage

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
)

// A collection's reader gets its current tree, which has a replaced archived version only once its owner has put it back.
func TestReaderGetsNoArchivedVersionThatWasReplaced(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		archivedContent := f.files["notes.txt"]
		f.runAsOwner("archive", "lab:notes.txt")
		f.runAsOwner("grant", "lab", sim.GetUser(readerSite))
		requireReaderContent := func(expected []byte, publishFlags ...string) {
			t.Helper()
			f.runAsOwner(append([]string{"publish", f.root, "--name", "lab"}, publishFlags...)...)
			require.Equal(t, expected, f.fetchFiles(readerSite, "lab:")["notes.txt"])
		}
		f.writeFile("notes.txt", []byte("redacted"))
		f.runAsOwner("protect", "lab:")
		requireReaderContent([]byte("redacted"))
		f.RequireExit(t, 3, f.GetUserProfile(readerSite), "cat", "lab:notes.txt", "--snapshot", "1")
		f.removeOriginals("notes.txt")
		requireReaderContent(nil)
		f.RequireExit(t, 3, f.GetUserProfile(readerSite), "cat", "lab:notes.txt")
		f.runAsOwner("fetch", "lab:notes.txt", f.root, "--snapshot", "0")
		requireReaderContent(archivedContent)
		f.removeOriginals("notes.txt")
		requireReaderContent(archivedContent)

		f.runAsOwner("unprotect", "lab:notes.txt", "--archived")
		requireReaderContent(nil)
		f.runAsOwner("unprotect", "lab:notes.txt", "--undo")
		requireReaderContent(archivedContent)
		requireReaderContent(nil, "--exclude", "notes.txt")
	})
}

func TestOwnerSeesAndRestoresAnArchivedFileThatWasTruncatedBeforeItsDeletion(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		archivedContent := f.files["notes.txt"]
		require.Contains(t, string(f.runAsOwner("archive", "lab:notes.txt").Stdout), "shred")
		f.writeFile("notes.txt", nil)
		f.runAsOwner("protect", "lab:")
		f.removeOriginals("notes.txt")
		f.publishRoot()
		require.Regexp(t, ` DR .* notes.txt`, string(f.runAsOwner("ls", "--versions", "lab:").Stdout))
		f.runAsOwner("fetch", "lab:notes.txt", f.root, "--snapshot", "0")
		f.runAsOwner("archive", "lab:notes.txt")
		f.removeOriginals("notes.txt")
		f.publishRoot()
		require.Equal(t, archivedContent, f.fetchFiles(ownerSite, "lab:")["notes.txt"])
	})
}

func TestShreddedArchivedFileStaysForSnapshotReadersAndInMirrors(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		const path = "runs/2026/c.raw"
		archivedContent, mirror := f.files[path], t.TempDir()
		f.runAsOwner("archive", "lab:runs")
		f.runAsOwner("grant", "lab", sim.GetUser(readerSite))
		f.RunAsUser(t, readerSite, "fetch", "lab:", mirror, "--mirror")
		expectedPaths, expectedFiles := f.listPaths("ls", "-r", "lab:"), readFiles(t, mirror)
		expectedTotals := f.queryLines("du", "lab:runs")[0].FileCount
		f.writeFile(path, []byte("shredded"))
		f.publishRoot()
		f.removeOriginals("runs")
		f.publishRoot()

		require.Equal(t, expectedPaths, f.listPaths("ls", "-r", "lab:"))
		require.Equal(t, expectedTotals, f.queryLines("du", "lab:runs")[0].FileCount)
		require.Regexp(t, ` DR .* `+path, string(f.runAsOwner("ls", "-l", "lab:runs/2026").Stdout))
		require.Equal(t, archivedContent, f.runAsOwner("cat", "lab:"+path).Stdout)
		require.Equal(t, expectedFiles, f.fetchFiles(ownerSite, "lab:", "--mirror"))
		require.Equal(t, archivedContent, f.fetchFiles(ownerSite, "lab:"+path)[path])
		// A restore neither omits it silently nor shares it again.
		require.Contains(t, string(f.requireOwnerExit(1, "fetch", "lab:runs", f.root).Stderr), "--snapshot 0")
		require.NoFileExists(t, f.getPath(path))

		require.NotContains(t, string(f.RunAsUser(t, readerSite, "ls", "lab:runs").Stdout), "2026")
		require.NotContains(t, f.fetchFiles(readerSite, "lab:", "--mirror"), path)
		f.RequireExit(t, 3, f.GetUserProfile(readerSite), "cat", "lab:"+path)
		require.NotContains(t, string(f.RunAsUser(t, readerSite, "fetch", "lab:", mirror, "--mirror", "--dry-run").Stdout), path)
		require.Contains(t, string(f.RunAsUser(t, readerSite, "fetch", "lab:", mirror, "--mirror").Stderr), path)
		require.Equal(t, expectedFiles, readFiles(t, mirror))

		f.runAsOwner("grant", "lab", sim.GetUser("site03"), "--with-snapshots")
		require.Equal(t, expectedFiles, f.fetchFiles("site03", "lab:"))

		f.runAsOwner("unprotect", "lab:"+path, "--archived")
		f.RunAsUser(t, readerSite, "fetch", "lab:", mirror, "--mirror")
		require.NoDirExists(t, mirror+"/runs/2026")
	})
}

func TestMirrorDeletesTheDeletedReplacementOfAnArchivedFile(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		mirror := t.TempDir()
		require.NoError(t, os.Chtimes(f.getPath("notes.txt"), time.Time{}, time.Unix(1e9, 0)))
		f.runAsOwner("archive", "lab:notes.txt")
		f.runAsOwner("grant", "lab", sim.GetUser(readerSite))
		f.writeFile("notes.txt", []byte("redacted"))
		f.publishRoot()
		f.RunAsUser(t, readerSite, "fetch", "lab:", mirror, "--mirror")
		f.removeOriginals("notes.txt")
		f.publishRoot()
		f.RunAsUser(t, readerSite, "fetch", "lab:", mirror, "--mirror")
		require.NoFileExists(t, mirror+"/notes.txt")
	})
}
