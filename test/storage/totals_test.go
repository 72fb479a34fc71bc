package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
)

func TestTotalsFollowEachCommand(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		require.Equal(t, output{Name: "lab", FileCount: 5, TotalBytes: 321_018}, f.queryLines("du")[0])
		f.writeFile("runs/2026/new.raw", []byte("new"))
		planned := f.queryLines("protect", "lab:runs", "--dry-run")[0]
		require.Equal(t, output{FileCount: 4, TotalBytes: 321_003}, planned, "it scans first")
		require.Empty(t, f.listFragments())

		storedBytes := f.queryLines("protect", "lab:runs/2025")[0].StoredBytes
		whole := f.queryLines("du", "lab:")[0]
		require.Equal(t, output{
			Name: "lab", FileCount: 6, TotalBytes: 321_021, DurableFileCount: 2, DurableBytes: 301_000, StoredBytes: storedBytes,
		}, whole)
		require.Zero(t, f.queryLines("du", "lab:runs/2026")[0].StoredBytes)
		require.Equal(t, []string{"notes.txt", "runs.txt", "runs/2026/c.raw", "runs/2026/new.raw"}, f.listPaths("find", "lab:", "--unprotected"))
		directories := f.queryLines("ls", "lab:runs")
		require.Equal(t, []any{true, uint64(301_000), false, uint64(2)},
			[]any{directories[0].Durable, directories[0].Size, directories[1].Durable, directories[1].FileCount})
		require.True(t, f.queryLines("stat", "lab:runs/2025")[0].Durable)
		require.Regexp(t, `(?m)^d\S+ P- +321003 .* runs/$`, string(f.runAsOwner("ls", "-l", "lab:").Stdout))

		f.writeFile("runs/2025/a.raw", []byte("short"))
		f.runAsOwner("protect", "lab:")
		whole = f.queryLines("du", "lab:")[0]
		require.Equal(t, []uint64{6, 21_026, 300_000}, []uint64{whole.DurableFileCount, whole.DurableBytes, whole.HistoryBytes})
		require.EqualValues(t, 301_000, f.queryLines("du", "lab:", "--snapshot", "1")[0].TotalBytes)

		f.runAsOwner("project", "create", "paper")
		f.runAsOwner("project", "add", "paper", "lab:runs/2026")
		f.runAsOwner("grant", "paper", sim.GetUser(readerSite))
		f.runAsOwner("unprotect", "lab:runs/2026/c.raw")
		time.Sleep(time.Second)
		shared := f.decodeLines(f.RunAsUser(t, readerSite, "du", "paper:", "--json"))[0]
		require.Equal(t, output{Name: "paper", FileCount: 2, TotalBytes: 20_003, DurableFileCount: 1, DurableBytes: 3}, shared)
		f.RequireExit(t, 3, f.GetUserProfile(readerSite), "du", "lab:")
		f.RequireExit(t, 3, f.GetUserProfile(readerSite), "du", "paper:lab/runs/2025")
		f.requireOwnerExit(3, "du", "lab:absent")
	})
}

func TestVerifyReadsTheCopies(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		f.runAsOwner("protect", "lab:runs")
		require.Equal(t, output{CheckedCount: 3}, f.queryLines("verify", "lab:runs")[0])
		require.Equal(t, output{CheckedCount: 1}, f.queryLines("verify", "lab:runs", "--sample", "0.000001")[0])
		f.requireOwnerExit(2, "verify", "lab:runs", "--sample", "0")

		f.runAsOwner("unprotect", "lab:runs/2026")
		result := f.decodeLines(f.requireOwnerExit(3, "verify", "lab:", "--json"))[0]
		require.EqualValues(t, 2, result.CheckedCount)
		require.Equal(t, []struct{ Path string }{{"notes.txt"}, {"runs.txt"}, {"runs/2026/c.raw"}}, result.Failures)

		damagedSites := map[string]bool{}
		for _, fragment := range f.listFragments() {
			if !damagedSites[fragment.Site] {
				damagedSites[fragment.Site] = true
				f.corruptFragments(fragment.Site)
			}
		}
		damaged, err := f.RunCommand(t.Context(), f.GetUserProfile(ownerSite), "verify", "lab:runs/2025/a.raw", "--json", "--timeout", "5s")
		require.Error(t, err, "the original is intact, but is not the copy")
		require.EqualValues(t, 1, f.decodeLines(damaged)[0].FailedCount)
	})
}

func TestPruneCanBeUndoneWithinTheRetentionPeriod(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		f.runAsOwner("protect", "lab:")
		f.removeOriginals("runs/2025")
		f.runAsOwner("protect", "lab:")
		f.runAsOwner("snapshot", "prune", "lab", "--keep-last", "1")
		require.EqualValues(t, 1, f.queryLines("snapshot", "prune", "lab", "--undo")[0].ID)
		time.Sleep(2 * retentionPeriod)
		require.Equal(t, f.files, f.fetchFiles(ownerSite, "lab:", "--snapshot", "1"))

		f.requireOwnerExit(2, "snapshot", "prune", "lab", "--undo", "--keep-last", "1")
		f.RequireExit(t, 3, f.GetUserProfile(readerSite), "snapshot", "prune", "lab", "--undo")
		f.runAsOwner("snapshot", "prune", "lab", "--keep-last", "1")
		time.Sleep(2 * retentionPeriod)
		require.Empty(t, f.queryLines("snapshot", "prune", "lab", "--undo"))
	})
}
