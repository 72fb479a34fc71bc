package storage

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fedstore/fedstore/internal/dev/sim"
)

func (f *fixture) getPath(path string) string { return filepath.Join(f.root, path) }

func (f *fixture) createLink(path, text string) {
	require.NoError(f.t, os.MkdirAll(filepath.Dir(f.getPath(path)), 0o755))
	require.NoError(f.t, os.Symlink(text, f.getPath(path)))
}

func (f *fixture) publishRoot(flags ...string) {
	f.t.Helper()
	f.runAsOwner(append([]string{"publish", f.root, "--name", "lab"}, flags...)...)
}

// startAsOwner returns a channel for the result of a command.
func (f *fixture) startAsOwner(arguments ...string) <-chan sim.CommandResult {
	done := make(chan sim.CommandResult, 1)
	go func() {
		result, _ := f.RunCommand(f.t.Context(), f.GetUserProfile(ownerSite), arguments...)
		done <- result
	}()
	return done
}

func (f *fixture) listFailedPaths(expectedCode int, arguments ...string) (paths []string) {
	f.t.Helper()
	for _, failure := range f.decodeLines(f.requireOwnerExit(expectedCode, append(arguments, "--json")...))[0].Failures {
		paths = append(paths, failure.Path)
	}
	return paths
}

func TestArchiveFailsForEachLossThatIsNotAccepted(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		f.writeFile("runs/scratch/calibration.csv", []byte("excluded"))
		f.writeFile("runs/.nfs2026", []byte("skipped"))
		f.writeFile("runs/.nfs2025/result.raw", []byte("indexed"))
		for _, path := range []string{"runs/2025/a.raw", "runs/2025/deep"} {
			if err := unix.Setxattr(f.getPath(path), "user.sample_id", []byte("S-17"), 0); err != nil {
				t.Skipf("the temporary directory has no user attributes: %v", err)
			}
		}
		f.publishRoot("--exclude", "scratch")
		// The stat cache trusts this file, so only a new lease shows its writer.
		writer, err := os.OpenFile(f.getPath("runs/2026/c.raw"), os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(t, err)
		defer writer.Close()

		result, _ := f.RunCommand(t.Context(), f.GetUserProfile(ownerSite), "archive", "lab:runs", "-0")
		require.NotZero(t, result.ExitCode)
		require.Equal(t, "runs/.nfs2025/result.raw\x00runs/2025/deep/b.raw\x00", string(result.Stdout))
		archiveAccepting := func(kinds string) []string { return []string{"archive", "lab:runs", "--accept-loss", kinds} }
		require.ElementsMatch(t, []string{"runs/scratch", "runs/.nfs2026"}, f.listFailedPaths(1, archiveAccepting("attributes,open-files")...))
		require.ElementsMatch(t, []string{"runs/2025/a.raw", "runs/2025/deep"}, f.listFailedPaths(1, archiveAccepting("excluded,open-files")...))
		require.Equal(t, []string{"runs/2026/c.raw"}, f.listFailedPaths(5, archiveAccepting("excluded,attributes")...))
		f.requireOwnerExit(2, archiveAccepting("everything")...)
		warnings := string(f.runAsOwner(archiveAccepting("excluded,attributes,open-files")...).Stderr)
		for _, path := range []string{"runs/scratch", "runs/.nfs2026", "runs/2025/a.raw"} {
			require.Contains(t, warnings, path)
		}
	})
}

func TestArchiveHoldsTheTargetsOfItsLinks(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		f.createLink("current", "runs/2025")
		f.createLink("subject/scan", "../current/deep")
		f.createLink("subject/index", "../runs.txt")
		f.createLink("runs/2025/deep/next", "../../2026/c.raw")
		require.Equal(t, "subject/index\x00subject/scan\x00", string(f.runAsOwner("archive", "lab:subject", "-0").Stdout))
		f.removeOriginals("subject", "current", "runs", "runs.txt")
		f.runAsOwner("protect", "lab:")
		f.runAsOwner("snapshot", "prune", "lab", "--keep-last", "1")
		time.Sleep(2 * retentionPeriod)
		require.Equal(t, []string{"notes.txt", "subject/index", "subject/scan"}, f.listPaths("ls", "-r", "lab:"))
		require.Equal(t, []string{"current", "runs.txt", "runs/2025/deep/b.raw", "runs/2025/deep/next", "runs/2026/c.raw",
			"subject/index", "subject/scan"}, f.listPaths("ls", "-r", "lab:", "--snapshot", "0"))
		delete(f.files, "runs/2025/a.raw")
		delete(f.files, "notes.txt")
		require.Equal(t, f.files, f.fetchFiles(ownerSite, "lab:", "--snapshot", "0"))
	})
}

func TestArchiveByAgeHoldsNoTargetOfANewLink(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		f.createLink("runs/notes", "../notes.txt")
		require.NoError(t, os.Chtimes(f.getPath("notes.txt"), time.Time{}, time.Now().AddDate(-1, 0, 0)))
		f.runAsOwner("archive", "lab:runs", "--older-than", "90d")
		require.False(t, f.queryLines("stat", "lab:notes.txt")[0].Archived)
	})
}

func TestArchiveKeepsTheModeOfAnEmptiedDirectory(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		f.runAsOwner("archive", "lab:runs")
		f.removeOriginals("runs/2025/a.raw", "runs/2025/deep/b.raw", "runs/2026")
		directories := []string{"runs", "runs/2025", "runs/2025/deep"}
		for _, path := range directories {
			require.NoError(t, os.Chmod(f.getPath(path), 0o700))
		}
		f.runAsOwner("archive", "lab:runs")
		f.removeOriginals("runs")
		f.publishRoot()
		outputDirectory := t.TempDir()
		f.runAsOwner("fetch", "lab:", outputDirectory)
		for _, path := range directories {
			info, err := os.Stat(filepath.Join(outputDirectory, path))
			require.NoError(t, err)
			require.EqualValues(t, 0o700, info.Mode().Perm(), path)
		}
	})
}

func TestArchiveRefusesAnEntryThatWouldHideArchivedFiles(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		f.runAsOwner("archive", "lab:runs/2025")
		f.removeOriginals("runs/2025")
		f.createLink("runs/2025", "2026")
		require.Equal(t, []string{"runs/2025"}, f.listFailedPaths(1, "archive", "lab:runs"))
		f.removeOriginals("runs")
		f.publishRoot()
		require.Equal(t, f.files, f.fetchFiles(ownerSite, "lab:"))
	})
}

func TestArchiveDoesNotHoldAFileThatIsDeletedDuringItsUpload(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		f.runAsOwner("protect", "lab:runs/2026")
		f.writeFile("runs/late.raw", []byte("late"))
		done := f.startAsOwner("archive", "lab:runs")
		for len(f.listPaths("ls", "lab:runs")) < 3 {
			time.Sleep(time.Millisecond)
		}
		f.removeOriginals("runs/2026/c.raw")
		require.Len(t, f.queryLines("snapshot", "list", "lab"), 1, "the upload has ended before the deletion")
		<-done
		f.publishRoot()
		f.requireOwnerExit(3, "stat", "lab:runs/2026/c.raw")
	})
}

func TestArchiveSharesALinkTargetOnlyIfItIsNamed(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		f.createLink("runs/2025/project", "../..")
		require.Contains(t, string(f.runAsOwner("archive", "lab:runs/2025").Stderr), "held as the target of a link")
		f.runAsOwner("archive", "lab:runs.txt")
		f.runAsOwner("archive", "lab:runs/2025")
		f.runAsOwner("grant", "lab", sim.GetUser(readerSite))
		f.removeOriginals("notes.txt", "runs.txt", "runs/2025")
		f.publishRoot()
		delete(f.files, "notes.txt")
		require.Equal(t, f.files, f.fetchFiles(readerSite, "lab:"))
		f.RequireExit(t, 3, f.GetUserProfile(readerSite), "cat", "lab:notes.txt")
	})
}

func TestArchiveByAgeHoldsTheNewTargetOfAnOldLink(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		oldTime := unix.NsecToTimeval(time.Now().AddDate(-1, 0, 0).UnixNano())
		for _, link := range []struct{ archivedName, path, target string }{{"lab:runs", "runs/notes", "notes.txt"}, {"lab:", "runs/index", "runs.txt"}} {
			f.createLink(link.path, "../"+link.target)
			require.NoError(t, unix.Lutimes(f.getPath(link.path), []unix.Timeval{oldTime, oldTime}))
			require.NotContains(t, string(f.runAsOwner("archive", link.archivedName, "--older-than", "90d", "-0").Stdout), link.target)
			require.True(t, f.queryLines("stat", "lab:"+link.target)[0].Archived)
		}
	})
}
