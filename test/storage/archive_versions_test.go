package storage

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestVersionThatIsArchivedAgainIsTheLatestCopy(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		contentByTime := map[string]string{}
		for _, content := range []string{"original", "mistaken edit", "original", "fourth", "mistaken edit"} {
			f.writeFile("notes.txt", []byte(content))
			f.runAsOwner("archive", "lab:notes.txt")
			require.Equal(t, content, string(f.runAsOwner("cat", "lab:notes.txt", "--snapshot", "0").Stdout))
			time.Sleep(time.Second)
			contentByTime[time.Now().UTC().Format(time.RFC3339Nano)] = content
			time.Sleep(time.Second)
		}
		for at, expected := range contentByTime {
			require.Equal(t, expected, string(f.runAsOwner("cat", "lab:notes.txt", "--snapshot", "0", "--at", at).Stdout))
		}
	})
}

func TestRepublishDoesNotShowAReplacedArchivedVersion(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		f.runAsOwner("archive", "lab:runs")
		f.writeFile("runs/2026/c.raw", []byte("redacted"))
		f.publishRoot()
		f.runAsOwner("unpublish", "lab")
		f.removeOriginals("runs")
		f.publishRoot()
		f.runAsOwner("grant", "lab", sim.GetUser(readerSite))
		require.Equal(t, "runs/2025/a.raw\nruns/2025/deep/b.raw\n", string(f.RunAsUser(t, readerSite, "ls", "-r", "lab:runs").Stdout))
		require.Equal(t, []string{"runs/2025/a.raw", "runs/2025/deep/b.raw", "runs/2026/c.raw"}, f.listPaths("ls", "-r", "lab:runs"))
		require.Regexp(t, ` DR .* runs/2026/c.raw`, string(f.runAsOwner("ls", "-l", "lab:runs/2026").Stdout), "the owner sees it as replaced")
	})
}

func TestArchivedFileReturnsOnceTheDirectoryAtItsPathIsReleased(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		f.runAsOwner("archive", "lab:notes.txt")
		f.removeOriginals("notes.txt")
		f.writeFile("notes.txt/part/1", []byte("part"))
		f.runAsOwner("archive", "lab:notes.txt")
		f.runAsOwner("unprotect", "lab:notes.txt/part", "--archived")
		f.removeOriginals("notes.txt")
		f.publishRoot()
		require.Equal(t, "notes", string(f.runAsOwner("cat", "lab:notes.txt").Stdout))
	})
}

func TestRetentionFollowsLinksThroughArchivedEntries(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		f.createLink("runs/current", "2025")
		f.createLink("present/scan", "../runs/current/a.raw")
		f.createLink("archived/scan", "../runs/2026/c.raw")
		f.runAsOwner("archive", "lab:runs")
		f.runAsOwner("archive", "lab:archived")
		f.removeOriginals("runs", "archived")
		date := time.Now().AddDate(1, 0, 0).Format(time.DateOnly)
		for subtree, target := range map[string]string{"present": "runs/2025/a.raw", "archived": "runs/2026/c.raw"} {
			require.NotContains(t, string(f.runAsOwner("protect", "lab:"+subtree, "--retain-until", date).Stderr), "does not exist")
			f.requireOwnerExit(3, "unprotect", "lab:"+target, "--archived")
		}
		f.runAsOwner("unprotect", "lab:runs/2025/deep", "--archived")
	})
}

func TestAdditionFollowsLinksThroughArchivedEntries(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		f.createLink("runs/current", "2025")
		f.createLink("present/scan", "../runs/current/a.raw")
		f.createLink("archived/notes", "../notes.txt")
		f.runAsOwner("archive", "lab:runs")
		f.runAsOwner("archive", "lab:archived")
		f.runAsOwner("project", "create", "study")
		f.runAsOwner("grant", "study", sim.GetUser(readerSite))
		f.removeOriginals("archived")
		f.publishRoot()

		// The agent has indexed neither of these changes.
		f.writeFile("notes.txt", []byte("redacted"))
		f.runAsOwner("project", "add", "study", "lab:archived", "--links", "content")
		f.removeOriginals("runs")
		require.Contains(t, string(f.requireOwnerExit(1, "project", "add", "study", "lab:present").Stderr), "not in the project")
		f.runAsOwner("project", "add", "study", "lab:present", "--links", "content")
		time.Sleep(time.Second)
		expected := map[string][]byte{"notes.txt": f.files["notes.txt"], "runs/2025/a.raw": f.files["runs/2025/a.raw"]}
		require.Equal(t, expected, f.fetchFiles(readerSite, "study:"))
	})
}

func TestRepeatedRestoreKeepsArchivedDirectoryModes(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		archivedTime := time.Unix(1_577_836_800, 0)
		f.writeFile("runs/2026/deep/large.raw", simtest.GenerateBytes(4, 12<<20))
		for _, path := range []string{"runs/2026/deep", "runs/2026"} {
			require.NoError(t, os.Chtimes(f.getPath(path), archivedTime, archivedTime))
			require.NoError(t, os.Chmod(f.getPath(path), 0o555))
			t.Cleanup(func() { _ = os.Chmod(f.getPath(path), 0o755) })
		}
		f.runAsOwner("archive", "lab:runs/2026")
		for _, path := range []string{"runs/2026/deep", "runs/2026"} {
			require.NoError(t, os.Chmod(f.getPath(path), 0o755))
		}
		f.removeOriginals("runs/2026")
		f.publishRoot()

		require.NoError(t, f.SetLinkRate(ownerSite, 10))
		ctx, interrupt := context.WithCancel(t.Context())
		go func() {
			defer interrupt()
			for _, err := os.Stat(f.getPath("runs/2026/deep")); err != nil && ctx.Err() == nil; _, err = os.Stat(f.getPath("runs/2026/deep")) {
				time.Sleep(10 * time.Millisecond)
			}
		}()
		_, err := f.RunCommand(ctx, f.GetUserProfile(ownerSite), "fetch", "lab:runs/2026", f.root)
		require.Error(t, err)
		// The owner's restriction outlasts the repetition.
		require.NoError(t, os.Chmod(f.getPath("runs/2026"), 0o700))
		f.publishRoot()
		f.runAsOwner("fetch", "lab:runs/2026", f.root)
		for path, expectedMode := range map[string]os.FileMode{"runs/2026/deep": 0o555, "runs/2026": 0o700} {
			info, err := os.Stat(f.getPath(path))
			require.NoError(t, err)
			require.Equal(t, expectedMode, info.Mode().Perm(), path)
			require.Equal(t, archivedTime, info.ModTime(), path)
			temporaryFiles, err := filepath.Glob(f.getPath(path + "/.fedstore-*"))
			require.NoError(t, err)
			require.Empty(t, temporaryFiles)
		}
	})
}
