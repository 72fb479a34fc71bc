package storage

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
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
		require.Equal(t, []string{"runs/2025/a.raw", "runs/2025/deep/b.raw"}, f.listPaths("ls", "-r", "lab:runs"))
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

// An expected failure: see journal/bugs/archive/repeated_restore_loses_archived_directory_modes.md.
func TestRepeatedRestoreKeepsArchivedDirectoryModes(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		const archivedMode = 0o711
		require.NoError(t, os.Chmod(f.getPath("runs/2026"), archivedMode))
		f.runAsOwner("archive", "lab:runs/2026")
		f.removeOriginals("runs/2026")
		f.publishRoot()

		// An interrupted fetch leaves a directory with the default mode, and a partial file.
		require.NoError(t, os.Mkdir(f.getPath("runs/2026"), 0o755))
		require.NoError(t, os.WriteFile(f.getPath("runs/2026/.fedstore-0123456789abcdef-0123456789abcdef.partial"), nil, 0o600))
		f.publishRoot()
		f.runAsOwner("fetch", "lab:runs/2026", f.root)
		info, err := os.Stat(f.getPath("runs/2026"))
		require.NoError(t, err)
		require.NotEqualValues(t, archivedMode, info.Mode().Perm(), "the expected failure is absent; update the known issues")
		t.Skip("expected failure: the index has the attributes of the unfinished directory")
	})
}
