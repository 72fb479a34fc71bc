// Package researcher tests the researchers' commands on a federation of real processes.
package researcher

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/dev/bench/dataset"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/format/content"
)

const ownerSite, readerSite = "site01", "site05"

func TestMain(m *testing.M) { simtest.RunTests(m) }

// session is a collection and a project of its own on a shared federation.
type session struct {
	*simtest.Federation
	t                              *testing.T
	collection, project, directory string
	owner, reader                  string
}

// shareFiles publishes files and grants them to the reader.
func shareFiles(t *testing.T, federation *simtest.Federation, name string, files map[string][]byte) *session {
	s := &session{
		Federation: federation, t: t, collection: name, project: name + "-study", directory: federation.WriteFiles(t, name, files),
		owner: federation.GetUserProfile(ownerSite), reader: federation.GetUserProfile(readerSite),
	}
	require.Contains(t, string(s.runAsOwner("publish", s.directory, "--name", name).Stderr), "replicated to every site")
	s.runAsOwner("project", "create", s.project)
	s.runAsOwner("project", "add", s.project, name+":")
	s.runAsOwner("grant", s.project, sim.GetUser(readerSite))
	return s
}

func (s *session) runAsOwner(arguments ...string) sim.CommandResult {
	s.t.Helper()
	return s.RequireExit(s.t, 0, s.owner, arguments...)
}

type counts struct {
	FileCount    int    `json:"file_count"`
	FailedCount  int    `json:"failed_count"`
	SkippedCount int    `json:"skipped_count"`
	ManifestHash string `json:"manifest_hash"`
}

func (s *session) getCounts(expectedCode int, profile string, arguments ...string) (result counts) {
	s.t.Helper()
	require.NoError(s.t, s.RequireExit(s.t, expectedCode, profile, append(arguments, "--json")...).DecodeJSON(&result))
	return result
}

type entry struct {
	Path    string `json:"path"`
	PathHex string `json:"path_hex"`
	Type    string `json:"type"`
	State   string `json:"state"`
	Durable bool   `json:"durable"`
}

func (s *session) listEntries(arguments ...string) []entry {
	s.t.Helper()
	return simtest.DecodeLines[entry](s.t, s.runAsOwner(append(arguments, "--json")...))
}

func TestCommands(t *testing.T) {
	federation := simtest.Start(t, sim.NewTopology(5))
	for name, run := range map[string]func(*testing.T, *simtest.Federation){
		"round trip": testRoundTrip, "changed content": testChangedContent, "grants": testGrants,
		"restore at a time": testRestoreAtTime, "reverted file": testRevertedFile, "usage": testUsage, "library": testLibrary,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t, federation)
		})
	}
}

func testRoundTrip(t *testing.T, federation *simtest.Federation) {
	files := map[string][]byte{"line\nfeed\x1b[0m": {1}, "\xff/\xfe": {2}, strings.Repeat("n", 255): simtest.GenerateBytes(1, content.BlockSize+1)}
	for i, size := range []int{0, content.BlockSize - 1, content.BlockSize, 5 << 20} {
		files[fmt.Sprint("sizes/", size)] = simtest.GenerateBytes(byte(2+i), size)
	}
	files["duplicate"] = files["sizes/5242880"]
	directory := federation.WriteFiles(t, "trip", files)
	require.NoError(t, os.Symlink("../outside", filepath.Join(directory, "link")))
	require.NoError(t, os.Mkdir(filepath.Join(directory, "empty"), 0o750))
	require.NoError(t, os.Chmod(filepath.Join(directory, "duplicate"), 0o766))
	s := shareFiles(t, federation, "trip", nil)
	s.runAsOwner("protect", s.project+":")

	for _, source := range []string{"origin", "durable"} {
		output := t.TempDir()
		require.Equal(t, counts{FileCount: 9}, s.getCounts(0, s.reader, "fetch", s.project+":", output, "--source", source, "--preserve-modes"))
		require.NoError(t, dataset.CompareTrees(directory, filepath.Join(output, "trip")))

		require.NoError(t, os.WriteFile(filepath.Join(output, "trip/sizes/0"), []byte("mine"), 0o600))
		require.Equal(t, counts{FileCount: 8, SkippedCount: 8, FailedCount: 1}, s.getCounts(1, s.reader, "fetch", s.project+":", output, "--source", source))
		s.RequireExit(t, 0, s.reader, "fetch", s.project+":", output, "--source", source, "--overwrite", "--preserve-modes")
		require.NoError(t, dataset.CompareTrees(directory, filepath.Join(output, "trip")))

		actual := s.RequireExit(t, 0, s.reader, "cat", s.project+":trip/duplicate", "--offset", "262140", "--length", "10", "--source", source)
		require.Equal(t, files["duplicate"][262140:262150], actual.Stdout)
	}
	require.Equal(t, []entry{{Path: "\ufffd/\ufffd", PathHex: "ff2ffe", Type: "file", State: "current", Durable: true}}, s.listEntries("ls", "trip:\xff"))
	require.Len(t, s.listEntries("find", "trip:", "--min-size", "256KiB", "--name", "sizes/*", "--newer", "2020-01-01"), 2)
	hash := content.Sum(files["duplicate"])
	require.Len(t, s.listEntries("find", "trip:", "--hash", hex.EncodeToString(hash[:])), 2)
	require.NotContains(t, string(s.runAsOwner("ls", "-lr", "trip:").Stdout), "\x1b")
	require.Contains(t, string(s.runAsOwner("__complete", "fetch", "trip:si").Stdout), "trip:sizes/\n")
	require.Contains(t, string(s.runAsOwner("__complete", "grant", "tr").Stdout), s.project+"\n")
}

func testChangedContent(t *testing.T, federation *simtest.Federation) {
	s := shareFiles(t, federation, "changing", map[string][]byte{"saved": []byte("old 1"), "unsaved": []byte("old 2"), "same": []byte("old 3")})
	s.runAsOwner("protect", "changing:saved")
	s.WriteFiles(t, "changing", map[string][]byte{"saved": []byte("new 1"), "unsaved": []byte("new 2")})
	// The result is the same before and after the index has learned of the change.
	for range 2 {
		require.Equal(t, counts{FileCount: 2, FailedCount: 1}, s.getCounts(5, s.reader, "fetch", s.project+":", t.TempDir()))
		require.Equal(t, "old 1", string(s.RequireExit(t, 0, s.reader, "cat", s.project+":changing/saved").Stdout))
		require.Empty(t, s.RequireExit(t, 5, s.reader, "cat", s.project+":changing/unsaved").Stdout)
		s.runAsOwner("publish", s.directory, "--name", "changing")
	}
	require.Equal(t, "superseded", s.listEntries("stat", s.project+":changing/saved")[0].State)
	require.Equal(t, 2, s.getCounts(0, s.owner, "project", "update", s.project).FileCount)
	require.Equal(t, "new 2", string(s.RequireExit(t, 0, s.reader, "cat", s.project+":changing/unsaved").Stdout))
}

func testGrants(t *testing.T, federation *simtest.Federation) {
	s := shareFiles(t, federation, "granted", map[string][]byte{"a": []byte("a"), "b": []byte("b"), "c": nil})
	s.RequireExit(t, 3, s.reader, "protect", s.project+":")
	s.runAsOwner("protect", "granted:")
	require.Equal(t, 1, s.getCounts(0, s.owner, "project", "remove", s.project, "granted/b").FileCount)
	output := t.TempDir()
	// The reader is no longer entitled to the whole stripe, so this uses the keys of single files.
	require.Equal(t, counts{FileCount: 2}, s.getCounts(0, s.reader, "fetch", s.project+":", output, "--source", "durable"))
	s.RequireExit(t, 3, s.reader, "cat", s.project+":granted/b")

	s.runAsOwner("revoke", s.project, sim.GetUser(readerSite))
	s.RequireExit(t, 3, s.reader, "fetch", s.project+":", output)
	s.runAsOwner("grant", s.project, sim.GetUser(readerSite), "--role", "manager", "--expires", "30d")
	require.Contains(t, string(s.runAsOwner("project", "show", s.project).Stdout), sim.GetUser(readerSite)+" (manager, until ")

	listPath := filepath.Join(t.TempDir(), "list")
	require.NoError(t, os.WriteFile(listPath, []byte("granted:b\r\ngranted:absent\r\n"), 0o600))
	require.Contains(t, string(s.RequireExit(t, 3, s.owner, "project", "add", s.project, "--files-from", listPath).Stderr), "granted/absent")
	require.Equal(t, counts{FileCount: 3, SkippedCount: 2}, s.getCounts(0, s.reader, "fetch", s.project+":", output))
	require.Contains(t, string(s.runAsOwner("audit", s.project).Stdout), "revoke")
}

func testRestoreAtTime(t *testing.T, federation *simtest.Federation) {
	files := map[string][]byte{"plain": simtest.GenerateBytes(9, 300_000), `back\slash é`: {1}, "sub/line\nfeed": {2}}
	s := shareFiles(t, federation, "deleted", files)
	s.runAsOwner("protect", "deleted:")
	protectTime := time.Now().Format(time.RFC3339Nano)
	frozen := s.getCounts(0, s.owner, "project", "freeze", s.project)
	original := s.directory + "-original"
	require.NoError(t, os.Rename(s.directory, original))
	s.WriteFiles(t, "deleted", map[string][]byte{"later": {3}})
	s.runAsOwner("publish", s.directory, "--name", "deleted", "--confirm-deletions")
	require.Len(t, s.listEntries("ls", "-r", "deleted:"), 1)
	require.Len(t, s.listEntries("ls", "-r", "--versions", "deleted:"), 4)

	restored := t.TempDir()
	s.runAsOwner("fetch", "deleted:", restored, "--at", protectTime)
	require.NoError(t, dataset.CompareTrees(original, restored))

	output := t.TempDir()
	s.RequireExit(t, 0, s.reader, "fetch", s.project+":", output)
	manifest := s.RequireExit(t, 0, s.reader, "project", "manifest", s.project).Stdout
	hash := content.Sum(manifest)
	require.Equal(t, counts{FileCount: 3, ManifestHash: hex.EncodeToString(hash[:])}, frozen)
	t.Run("b3sum", func(t *testing.T) {
		if _, err := exec.LookPath("b3sum"); err != nil {
			t.Skip(err)
		}
		check := exec.Command("b3sum", "--check")
		check.Dir, check.Stdin = output, bytes.NewReader(manifest)
		report, err := check.CombinedOutput()
		require.NoError(t, err, "%s", report)
		require.Equal(t, 3, strings.Count(string(report), ": OK"))
	})
}

func testRevertedFile(t *testing.T, federation *simtest.Federation) {
	s := shareFiles(t, federation, "reverted", map[string][]byte{"file": nil})
	versions := []string{"first", "second", "first", "second", "first"}
	var protectTimes []string
	for _, version := range versions {
		s.runAsOwner("publish", s.WriteFiles(t, "reverted", map[string][]byte{"file": []byte(version)}), "--name", "reverted")
		s.runAsOwner("protect", "reverted:")
		protectTimes = append(protectTimes, s.RequireLastSnapshotTime(t, ownerSite, "reverted").Format(time.RFC3339Nano))
		require.Zero(t, s.getCounts(0, s.owner, "protect", "reverted:").FileCount)
	}
	for i, expected := range versions {
		require.Equal(t, expected, string(s.runAsOwner("cat", "reverted:file", "--at", protectTimes[i], "--source", "durable").Stdout), i)
	}
	require.Equal(t, 2, s.getCounts(0, s.owner, "unprotect", "reverted:").FileCount)
	require.False(t, s.listEntries("ls", "reverted:")[0].Durable)
	s.runAsOwner("unprotect", "reverted:", "--undo")
	require.True(t, s.listEntries("ls", "reverted:")[0].Durable)
}

func testUsage(t *testing.T, federation *simtest.Federation) {
	s := shareFiles(t, federation, "usage", map[string][]byte{"sub/file": {1}})
	output := filepath.Join(t.TempDir(), "output")
	for expectedCode, commands := range map[int][][]string{
		2: {
			{"fetch", "usage", output}, {"fetch", "usage:../x", output}, {"fetch", "usage:", output, "--source", "tape"},
			{"fetch", "usage:", output, "--at", "01/02/2030"}, {"cat", "usage:sub"}, {"cat", "usage:sub/file", "--offset", "2"},
			{"grant", s.project, sim.GetUser(readerSite), "--role", "owner"}, {"project", "add", s.project}, {"publish", s.directory, "--name", "Upper_Case"},
		},
		3: {{"fetch", "absent:", output}, {"fetch", "usage:absent", output}, {"stat", "usage:absent"}, {"ls", "usage:absent"}, {"cat", "usage:sub/file", "--source", "durable"}},
		6: {{"protect", "usage:", "--region", "nowhere"}},
	} {
		for _, arguments := range commands {
			result := s.RequireExit(t, expectedCode, s.owner, arguments...)
			require.Empty(t, result.Stdout, arguments)
			require.NotEmpty(t, result.Stderr, arguments)
		}
	}
	require.NoDirExists(t, output)
}

// testLibrary makes the calls of package client's examples.
func testLibrary(t *testing.T, federation *simtest.Federation) {
	ctx, expected := t.Context(), simtest.GenerateBytes(20, 30<<20)
	owner, err := client.Open(federation.GetUserProfile(ownerSite), client.Options{Timeout: simtest.Timeout})
	require.NoError(t, err)
	defer owner.Close()
	directory := federation.WriteFiles(t, "library", map[string][]byte{"file": expected})
	_, err = owner.Publish(ctx, directory, "library", client.PublishOptions{})
	require.NoError(t, err)
	target := client.Target{Name: "library", Path: "file"}
	saved, err := owner.Protect(ctx, target, client.ProtectOptions{})
	require.NoError(t, err)
	require.EqualValues(t, len(expected), saved.TotalBytes)
	file, err := owner.OpenFile(ctx, target, client.OpenOptions{})
	require.NoError(t, err)

	// An open file keeps its version.
	federation.WriteFiles(t, "library", map[string][]byte{"file": simtest.GenerateBytes(21, len(expected))})
	_, err = owner.Publish(ctx, directory, "library", client.PublishOptions{})
	require.NoError(t, err)
	current, _, err := owner.Stat(ctx, target)
	require.NoError(t, err)
	require.NotEqual(t, file.Hash, current.Hash)
	var actual bytes.Buffer
	_, err = file.WriteRange(ctx, &actual, 7, client.ToEnd)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected[7:], actual.Bytes()))
}

func TestFetchAcrossPartitions(t *testing.T) {
	t.Parallel()
	s := shareFiles(t, simtest.Start(t, sim.NewTopology(7)), "cut", map[string][]byte{"saved": simtest.GenerateBytes(1, 20<<20), "unsaved": {1}})
	s.runAsOwner("protect", "cut:saved")

	require.NoError(t, s.AddPartition(sim.Partition{Sites: []string{readerSite}}))
	s.RequireExit(t, 4, s.reader, "fetch", s.project+":", t.TempDir(), "--timeout", "2s")
	require.NoError(t, s.HealPartitions())

	// The origin and a holder are silent. Only the file without a copy fails.
	require.NoError(t, s.AddPartition(sim.Partition{Sites: []string{ownerSite, "site02"}}))
	output := t.TempDir()
	s.RequireExit(t, 0, s.reader, "fetch", s.project+":cut/saved", output)
	require.Equal(t, counts{FileCount: 1, SkippedCount: 1, FailedCount: 1}, s.getCounts(4, s.reader, "fetch", s.project+":", output, "--timeout", "10s"))
	require.NoError(t, s.HealPartitions())
	s.RequireExit(t, 0, s.reader, "fetch", s.project+":", output)
	require.NoError(t, dataset.CompareTrees(s.directory, filepath.Join(output, "cut")))
}
