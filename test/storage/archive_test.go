package storage

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

func TestArchivedFilesOutliveTheirOriginals(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		require.NoError(t, os.Symlink("a.raw", filepath.Join(f.root, "runs/2025/link")))
		require.NoError(t, os.Mkdir(filepath.Join(f.root, "runs/2025/empty"), 0o700))
		require.NoError(t, os.Chmod(filepath.Join(f.root, "runs/2025/deep"), 0o750))
		f.runAsOwner("project", "create", "paper")
		f.runAsOwner("project", "add", "paper", "lab:")
		f.runAsOwner("grant", "paper", sim.GetUser(readerSite))
		expectedPaths := f.listPaths("ls", "-r", "lab:")

		require.Equal(t, output{FileCount: 3, TotalBytes: 301_005}, f.queryLines("archive", "lab:runs/2025", "--dry-run")[0])
		require.Empty(t, f.listFragments())
		require.Equal(t, output{FileCount: 3, TotalBytes: 301_005}, f.queryLines("archive", "lab:runs/2025")[0])
		f.removeOriginals("runs/2025")
		f.writeFile("notes.txt", []byte("the old runs are archived"))
		f.runAsOwner("protect", "lab:")
		f.runAsOwner("project", "update", "paper")
		f.runAsOwner("snapshot", "prune", "lab", "--keep-last", "1")
		time.Sleep(2 * retentionPeriod)

		require.Equal(t, expectedPaths, f.listPaths("ls", "-r", "lab:"))
		require.Equal(t, expectedPaths, f.listPaths("ls", "-r", "lab:", "--snapshot", "2"))
		require.Empty(t, f.queryLines("snapshot", "diff", "lab", "2"))
		require.Equal(t, output{
			Path: "runs/2025/a.raw", Type: "file", State: "current", Size: 300_000, Durable: true, Archived: true, OriginalDeleted: true,
		}, f.queryLines("stat", "lab:runs/2025/a.raw")[0])
		require.EqualValues(t, 3, f.queryLines("du", "lab:")[0].ArchivedFileCount)
		require.Equal(t, f.files, f.fetchFiles(ownerSite, "lab:"))
		require.Equal(t, f.files, f.fetchFiles(readerSite, "paper:"))
		f.runAsOwner("project", "create", "review")
		f.runAsOwner("project", "add", "review", "lab:")
		f.runAsOwner("protect", "review:")
		require.Equal(t, f.files, f.fetchFiles(ownerSite, "review:"))
		require.Zero(t, f.queryLines("archive", "lab:runs/2025")[0].FileCount, "a repetition finds no original")

		// The agent must not take an archived file for an indexed one.
		require.NoError(t, f.KillTarget(t.Context(), ownerSite+"-agent"))
		require.NoError(t, f.StartTarget(t.Context(), ownerSite+"-agent"))
		f.runAsOwner("fetch", "lab:runs/2025", f.root)
		require.Equal(t, f.files, readFiles(t, f.root))
		info, err := os.Stat(filepath.Join(f.root, "runs/2025/deep"))
		require.NoError(t, err)
		require.EqualValues(t, 0o750, info.Mode().Perm())
		f.runAsOwner("publish", f.root, "--name", "lab")
		restored := f.queryLines("stat", "lab:runs/2025/a.raw")[0]
		require.True(t, restored.Archived && !restored.OriginalDeleted)
		f.RunAsAdmin(t, ownerSite, "fsck")
	})
}

func TestOnlyUnprotectArchivedEndsTheHold(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		f.runAsOwner("archive", "lab:runs")
		f.removeOriginals("runs")
		f.runAsOwner("publish", f.root, "--name", "lab")
		require.Contains(t, string(f.requireOwnerExit(3, "unprotect", "lab:runs").Stderr), "unprotect --archived")

		// A new file, a file in the place of a directory, an exclusion and an unpublish end no hold.
		archivedPaths := []string{"runs/2025/a.raw", "runs/2025/deep/b.raw", "runs/2026/c.raw"}
		expected := maps.Clone(f.files)
		f.writeFile("runs/2025", []byte("a file"))
		f.writeFile("runs/2026/c.raw", []byte("another"))
		f.runAsOwner("protect", "lab:")
		require.Equal(t, []string{"runs/2025", "runs/2026/c.raw"}, f.listPaths("ls", "-r", "lab:runs"))
		f.runAsOwner("snapshot", "prune", "lab", "--keep-last", "1")
		time.Sleep(2 * retentionPeriod)
		f.removeOriginals("runs")
		f.runAsOwner("publish", f.root, "--name", "lab", "--exclude", "deep/")
		f.runAsOwner("grant", "lab", sim.GetUser(readerSite))
		require.Equal(t, "runs/2025/a.raw\n", string(f.RunAsUser(t, readerSite, "ls", "-r", "lab:runs").Stdout), "c.raw has been replaced")
		require.Equal(t, []string{"runs/2025/a.raw", "runs/2026/c.raw"}, f.listPaths("ls", "-r", "lab:runs"), "the exclusion also applies to the owner")
		f.runAsOwner("fetch", "lab:runs/2026/c.raw", f.root, "--snapshot", "0")
		f.runAsOwner("publish", f.root, "--name", "lab")
		f.removeOriginals("runs")
		f.runAsOwner("publish", f.root, "--name", "lab")
		require.Equal(t, []string{"runs/2025/a.raw", "runs/2026/c.raw"}, f.listPaths("ls", "-r", "lab:runs"))
		f.runAsOwner("unpublish", "lab")
		f.requireOwnerExit(3, "ls", "lab:runs")
		f.runAsOwner("publish", f.root, "--name", "lab", "--remove-exclude", "deep/")
		require.Equal(t, expected, f.fetchFiles(ownerSite, "lab:"))

		f.runAsOwner("unprotect", "lab:runs", "--archived")
		f.requireOwnerExit(3, "ls", "lab:runs")
		f.runAsOwner("unprotect", "lab:runs", "--undo")
		require.Equal(t, archivedPaths, f.listPaths("ls", "-r", "lab:runs"))
		f.requireOwnerExit(3, "unprotect", "lab:runs/2025")
		f.runAsOwner("unprotect", "lab:", "--archived")
		time.Sleep(2 * retentionPeriod)
		require.Empty(t, f.listFragments())
	})
}

func TestEmptyRootIsNoMissingMountIfEverythingIsArchived(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		f.runAsOwner("archive", "lab:runs")
		f.removeOriginals("runs", "runs.txt", "notes.txt")
		require.Contains(t, string(f.requireOwnerExit(1, "protect", "lab:").Stderr), "may be an unmounted file system")
		f.writeFile("notes.txt", f.files["notes.txt"])
		f.writeFile("runs.txt", f.files["runs.txt"])
		f.runAsOwner("archive", "lab:")
		f.removeOriginals("runs.txt", "notes.txt")
		f.runAsOwner("protect", "lab:")
		require.Equal(t, f.files, f.fetchFiles(ownerSite, "lab:"))
	})
}

func TestArchiveNamesWhatNoCopyKeeps(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		for _, name := range []string{"1", "2", "3", "4"} {
			require.NoError(t, os.Link(filepath.Join(f.root, "runs/2025/a.raw"), filepath.Join(f.root, "runs/2025/hard"+name)))
		}
		require.NoError(t, syscall.Mkfifo(filepath.Join(f.root, "runs/pipe"), 0o600))
		f.writeFile("runs/scratch.tmp", []byte("excluded"))
		f.writeFile("runs/.snapshots/old", []byte("skipped"))
		f.runAsOwner("publish", f.root, "--name", "lab", "--exclude", "*.tmp")
		result := f.requireOwnerExit(1, "archive", "lab:runs", "--json", "--accept-loss", "excluded")
		require.Equal(t, []struct{ Path string }{{"runs/.snapshots"}}, f.decodeLines(result)[0].Failures)

		f.runAsOwner("publish", f.root, "--name", "lab", "--exclude", ".snapshots")
		require.ElementsMatch(t, []string{"runs/.snapshots", "runs/scratch.tmp"}, f.listFailedPaths(1, "archive", "lab:runs"))
		result = f.runAsOwner("archive", "lab:runs", "--json", "--accept-loss", "excluded")
		require.EqualValues(t, 2, f.decodeLines(result)[0].ExcludedCount)
		require.Equal(t, 5, strings.Count(string(result.Stderr), "several hard links"))
		require.Regexp(t, `"runs/pipe": a device`, string(result.Stderr))
		require.Regexp(t, `"runs/scratch.tmp": it is excluded`, string(result.Stderr))

		f.requireOwnerExit(3, "archive", "lab:absent")
		f.RequireExit(t, 3, f.GetUserProfile(readerSite), "archive", "lab:")
	})
}

func TestOlderThanSelectsByModificationTime(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		oldPaths := []string{"runs/2025/a.raw", "runs/2025/deep/b.raw"}
		for _, path := range oldPaths {
			require.NoError(t, os.Chtimes(filepath.Join(f.root, path), time.Time{}, time.Now().AddDate(-1, 0, 0)))
		}
		require.Equal(t, strings.Join(oldPaths, "\x00")+"\x00", string(f.runAsOwner("archive", "lab:", "--older-than", "90d", "-0").Stdout))
		f.removeOriginals(append(oldPaths, "runs/2026/c.raw")...)
		f.runAsOwner("protect", "lab:")
		require.Equal(t, slices.Concat(oldPaths, []string{"runs/2026"}), f.listPaths("ls", "-r", "lab:runs"))
	})
}

// A read needs no parity, so only the stores' hashes find this damage.
func TestArchiveRefusesACopyWithDamagedParity(t *testing.T) {
	runFixture(t, newTopology(7), func(t *testing.T, f *fixture) {
		f.runAsOwner("protect", "lab:")
		fragments := f.listFragments()
		paritySite := slices.MaxFunc(fragments, func(a, b listedFragment) int { return a.Group - b.Group }).Site
		f.corruptFragments(paritySite)
		result := f.requireOwnerExit(4, "archive", "lab:runs", "-0")
		require.Empty(t, result.Stdout)
		require.Contains(t, string(result.Stderr), "once repair has ended")
		simtest.WaitUntil(t, func() error {
			time.Sleep(5 * time.Second)
			_, err := f.RunCommand(t.Context(), f.GetUserProfile(ownerSite), "archive", "lab:runs")
			return err
		})
		f.RunAsAdmin(t, ownerSite, "fsck")
	})
}

func TestArchiveRequiresTheFullMarginOfAnOldCopy(t *testing.T) {
	runFixture(t, newTopology(7), func(t *testing.T, f *fixture) {
		f.runAsOwner("protect", "lab:")
		require.NoError(t, f.KillTarget(t.Context(), f.listFragments()[0].Site+"-store"))
		time.Sleep(30 * time.Second)
		f.runAsOwner("protect", "lab:")
		f.runAsOwner("verify", "lab:")
		require.Contains(t, string(f.requireOwnerExit(4, "archive", "lab:runs").Stderr), "not fully redundant")
	})
}

func TestArchiveFailsForAFileThatChangesMeanwhile(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		done := make(chan sim.CommandResult)
		go func() {
			result, _ := f.RunCommand(t.Context(), f.GetUserProfile(ownerSite), "archive", "lab:runs", "-0")
			done <- result
		}()
		for !f.queryLines("stat", "lab:runs/2026/c.raw")[0].Archived {
			time.Sleep(10 * time.Millisecond)
		}
		f.writeFile("runs/2026/c.raw", []byte("changed"))
		f.writeFile("runs/2026/late.raw", []byte("late"))
		result := <-done
		require.Equal(t, 5, result.ExitCode, "%s", result.Stderr)
		require.Equal(t, "runs/2025/a.raw\x00runs/2025/deep/b.raw\x00", string(result.Stdout))
	})
}

func TestUpgradedFederationHasArchivesAndUsageButNoQuota(t *testing.T) {
	t.Parallel()
	virtual.RunAtVersion3(t, newTopology(5), func(t *testing.T, federation *simtest.Federation) {
		f := newFixture(t, federation)
		for _, arguments := range [][]string{{"archive", "lab:"}, {"usage"}} {
			require.Contains(t, string(f.requireOwnerExit(4, arguments...).Stderr), "federation version 4")
		}
		require.Empty(t, f.listFragments())
		f.runAsOwner("protect", "lab:")
		require.EqualValues(t, 5, f.queryLines("du", "lab:")[0].DurableFileCount)
		f.runAsOwner("verify", "lab:")

		virtual.AllowActivation(t, federation)
		time.Sleep(30 * time.Second)
		site := f.queryLines("usage", "--by", "site")[0]
		require.Nil(t, site.QuotaBytes)
		require.Equal(t, f.sumUsedBytes(), site.StoredBytes)
		f.runAsOwner("archive", "lab:")
		f.RunAsAdmin(t, ownerSite, "fsck")
	})
}

func TestGranteeReadsArchivedFilesUntilTheyAreHidden(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		reader := f.GetUserProfile(readerSite)
		f.runAsOwner("grant", "lab", sim.GetUser(readerSite), "--role", "manager")
		f.RequireExit(t, 3, reader, "archive", "lab:runs")
		f.runAsOwner("archive", "lab:runs")
		f.RequireExit(t, 3, reader, "unprotect", "lab:runs", "--archived")
		f.runAsOwner("grant", "lab", sim.GetUser(readerSite), "--role", "reader")
		f.removeOriginals("runs")
		f.runAsOwner("protect", "lab:")
		time.Sleep(time.Second)
		require.Equal(t, f.files, f.fetchFiles(readerSite, "lab:"))
		totals := f.decodeLines(f.RunAsUser(t, readerSite, "du", "lab:", "--json"))[0]
		require.EqualValues(t, 3, totals.ArchivedFileCount)
		require.Zero(t, totals.StoredBytes)
		f.RequireExit(t, 3, reader, "du", "lab:", "--snapshot", "1")

		f.runAsOwner("publish", f.root, "--name", "lab", "--exclude", "deep/")
		f.runAsOwner("unprotect", "lab:runs/2026", "--archived")
		time.Sleep(time.Second)
		f.RequireExit(t, 3, reader, "cat", "lab:runs/2025/deep/b.raw")
		f.RequireExit(t, 3, reader, "cat", "lab:runs/2026/c.raw")
		require.EqualValues(t, 1, f.decodeLines(f.RunAsUser(t, readerSite, "du", "lab:", "--json"))[0].ArchivedFileCount)
	})
}

// The index keeps the old entry of a file that a scan cannot read, while the original has a new mtime.
func TestOlderThanPrintsNoFileThatIsBeingRewritten(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		const rewrittenPath = "runs/2026/c.raw"
		for _, path := range []string{"runs/2025/a.raw", rewrittenPath} {
			require.NoError(t, os.Chtimes(filepath.Join(f.root, path), time.Time{}, time.Now().AddDate(-1, 0, 0)))
		}
		done := make(chan sim.CommandResult, 1)
		go func() {
			result, _ := f.RunCommand(t.Context(), f.GetUserProfile(ownerSite), "archive", "lab:runs", "--older-than", "90d", "-0")
			done <- result
		}()
		for !f.queryLines("stat", "lab:"+rewrittenPath)[0].Archived {
			time.Sleep(10 * time.Millisecond)
		}
		for writeCount := 0; len(done) == 0; writeCount++ {
			f.writeFile(rewrittenPath, fmt.Appendf(nil, "%09d", writeCount))
			require.NoError(t, os.Chtimes(filepath.Join(f.root, rewrittenPath), time.Time{}, time.Now()))
			time.Sleep(time.Millisecond)
		}
		result := <-done
		require.Equal(t, "runs/2025/a.raw\x00", string(result.Stdout))
		require.Equal(t, 5, result.ExitCode, "%s", result.Stderr)
	})
}
