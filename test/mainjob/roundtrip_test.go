package mainjob

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/bench/dataset"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestDemo(t *testing.T) {
	t.Parallel()
	simtest.AcquireSlot(t)
	temporaryDirectory := t.TempDir()
	demo := exec.CommandContext(t.Context(), simtest.GetExecutable(), "demo")
	demo.Env = append(os.Environ(), "TMPDIR="+temporaryDirectory)
	output, err := demo.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, 2, strings.Count(string(output), "every byte matches"), "%s", output)
	require.Empty(t, readTree(t, temporaryDirectory))
}

func TestSmallMainJob(t *testing.T) {
	t.Parallel()
	simtest.IncludeInShortRun(t)
	const reader = "site07"
	federation := simtest.Start(t, sim.NewTopology(7))
	files := map[string][]byte{"large": simtest.GenerateBytes(1, 5<<20), "directory/small": simtest.GenerateBytes(2, 100)}
	source := federation.WriteFiles(t, "data", files)
	shareCollection(t, federation, source, []string{"data:"}, reader)
	requireRoundTrip := func(fetchSource string) {
		output := t.TempDir()
		federation.RunAsUser(t, reader, "fetch", "study:", output, "--source", fetchSource)
		require.NoError(t, dataset.CompareTrees(source, filepath.Join(output, "data")))
	}
	requireRoundTrip("origin")
	federation.RunAsAdmin(t, reader, "fsck")
	destroyOriginAndVoter(t, federation, reader)
	requireRoundTrip("auto")
}

func TestBoundarySizesAndUnusualNamesSurvivePromisedFailure(t *testing.T) {
	t.Parallel()
	const reader = "site14"
	federation := simtest.Start(t, sim.NewTopology(14))
	files := map[string][]byte{}
	// The boundaries of a hash chunk, a cell, a block, a group's row, a tree level and a row.
	for _, boundary := range []int{1, 1 << 10, 64 << 10, 256 << 10, 512 << 10, 1 << 20, 4 << 20} {
		for size := boundary - 1; size <= boundary+1; size++ {
			files["sizes/"+strconv.Itoa(size)] = simtest.GenerateBytes(1, size)
		}
	}
	names := []string{"invalid-\xff\xfe", "line\nfeed", strings.Repeat("n", 255), strings.Repeat("d", 255) + "/file", "a:b", "-flag", "back\\slash", "Case", "case", " space ", "\x1b[31m"}
	for index, name := range names {
		files["names/"+name] = simtest.GenerateBytes(2, 100+index)
	}
	source := federation.WriteFiles(t, "data", files)
	require.NoError(t, os.Symlink("../outside", filepath.Join(source, "link")))
	require.NoError(t, os.Mkdir(filepath.Join(source, "empty"), 0o755))
	require.NoError(t, os.Chmod(filepath.Join(source, "sizes", "1"), 0o500))
	shareCollection(t, federation, source, []string{"data:"}, reader)

	t.Run("hashes agree with b3sum", func(t *testing.T) {
		if _, err := exec.LookPath("b3sum"); err != nil {
			t.Skip("b3sum is not installed")
		}
		type entry struct{ Path, Hash string }
		entries := simtest.DecodeLines[entry](t, federation.RunAsUser(t, origin, "ls", "-r", "--json", "data:sizes"))
		require.Len(t, entries, 21)
		for _, actual := range entries {
			expected, err := exec.Command("b3sum", "--no-names", filepath.Join(source, actual.Path)).Output()
			require.NoError(t, err)
			require.Equal(t, strings.TrimSpace(string(expected)), actual.Hash, actual.Path)
		}
	})

	requireRoundTrip := func(profile, fetchSource string) {
		output := t.TempDir()
		federation.RequireExit(t, 0, profile, "fetch", "study:", output, "--source", fetchSource)
		require.NoError(t, dataset.CompareTrees(source, filepath.Join(output, "data")))
		const size, offset, length = 4<<20 + 1, 256<<10 - 7, 600 << 10
		actual := federation.RequireExit(t, 0, profile, "cat", fmt.Sprint("study:data/sizes/", size), "--offset", strconv.Itoa(offset), "--length", strconv.Itoa(length))
		require.Equal(t, files["sizes/"+strconv.Itoa(size)][offset:offset+length], actual.Stdout)
	}
	requireRoundTrip(federation.GetUserProfile(reader), "origin")

	// This client has never contacted the federation before the failure.
	federation.RunAsAdmin(t, reader, "status")
	newProfile, err := federation.AddUser(t.Context(), reader, "newcomer")
	require.NoError(t, err)
	federation.RunAsUser(t, origin, "grant", "study", "newcomer@"+reader)
	destroyOriginAndVoter(t, federation, reader)
	requireRoundTrip(newProfile, "auto")
}

func TestLossBeyondToleranceIsAnError(t *testing.T) {
	t.Parallel()
	const reader = "site07"
	federation := simtest.Start(t, sim.NewTopology(7))
	source := federation.WriteFiles(t, "data", map[string][]byte{"file": simtest.GenerateBytes(1, 5<<20)})
	shareCollection(t, federation, source, []string{"data:"}, reader)
	type stripe struct{ Fragments []struct{ Site string } }
	stripes := simtest.DecodeLines[stripe](t, federation.RunAsAdmin(t, reader, "stripe", "list", "--json"))
	require.NotEmpty(t, stripes)

	require.NoError(t, federation.KillTarget(t.Context(), origin+"-agent"))
	destroyedSites := map[string]bool{}
	for _, fragment := range stripes[0].Fragments {
		if len(destroyedSites) < 3 && !destroyedSites[fragment.Site] {
			destroyedSites[fragment.Site] = true
			require.NoError(t, federation.DestroyTarget(t.Context(), fragment.Site+"-store"))
		}
	}
	output := t.TempDir()
	federation.RequireExit(t, 4, federation.GetUserProfile(reader), "fetch", "study:", output, "--timeout", "5s")
	require.NoFileExists(t, filepath.Join(output, "data", "file"))
}

func TestRestartFromDisk(t *testing.T) {
	t.Parallel()
	const reader = "site05"
	federation := simtest.Start(t, sim.NewTopology(5))
	source := federation.WriteFiles(t, "data", map[string][]byte{"file": simtest.GenerateBytes(1, 1<<20)})
	shareCollection(t, federation, source, []string{"data:"}, reader)
	require.NoError(t, federation.Stop(t.Context()))
	require.NoError(t, federation.Start(t.Context(), sim.Topology{}, ""))

	for _, fetchSource := range []string{"origin", "durable"} {
		output := t.TempDir()
		federation.RunAsUser(t, reader, "fetch", "study:", output, "--source", fetchSource)
		require.NoError(t, dataset.CompareTrees(source, filepath.Join(output, "data")))
	}
	var rescan struct {
		FileCount    int `json:"file_count"`
		ChangedCount int `json:"changed_count"`
	}
	require.NoError(t, federation.RunAsUser(t, origin, "publish", source, "--name", "data", "--json").DecodeJSON(&rescan))
	require.Equal(t, 1, rescan.FileCount)
	require.Zero(t, rescan.ChangedCount)
}
