// Package refresh tests `fetch --mirror`.
package refresh

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

const ownerSite, readerSite, blockSize = "site01", "site02", 256 << 10

type result struct {
	FileCount     int `json:"file_count"`
	SkippedCount  int `json:"skipped_count"`
	DeletedCount  int `json:"deleted_count"`
	FailedCount   int `json:"failed_count"`
	LeftoverCount int `json:"leftover_count"`
	OriginBytes   int `json:"origin_bytes"`
	TransferBytes int `json:"transfer_bytes"`
}

// fixture has the collection data, which the reader mirrors through the project study.
type fixture struct {
	*simtest.Federation
	t            *testing.T
	source, copy string
}

func runFixture(t *testing.T, files map[string][]byte, test func(f *fixture)) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(2), func(t *testing.T, federation *simtest.Federation) {
		f := &fixture{federation, t, federation.WriteFiles(t, "data", files), filepath.Join(t.TempDir(), "data")}
		f.RunAsUser(t, ownerSite, "publish", f.source, "--name", "data")
		f.RunAsUser(t, ownerSite, "project", "create", "study")
		f.RunAsUser(t, ownerSite, "project", "add", "study", "data:")
		f.RunAsUser(t, ownerSite, "grant", "study", sim.GetUser(readerSite))
		test(f)
	})
}

func (f *fixture) writeFile(root, name string, data []byte) {
	require.NoError(f.t, os.MkdirAll(filepath.Dir(filepath.Join(root, name)), 0o755))
	require.NoError(f.t, os.WriteFile(filepath.Join(root, name), data, 0o644))
}

func (f *fixture) runMirror(expectedCode int, options ...string) (outcome result) {
	f.t.Helper()
	arguments := append([]string{"fetch", "study:", filepath.Dir(f.copy), "--mirror", "--json"}, options...)
	output := f.RequireExit(f.t, expectedCode, f.GetUserProfile(readerSite), arguments...)
	require.NoError(f.t, json.Unmarshal(output.Stdout, &outcome))
	return outcome
}

// refreshCopy updates the project and mirrors it. It requires that the dry run changes nothing and is right.
func (f *fixture) refreshCopy(expectedCode int) result {
	f.t.Helper()
	f.RunAsUser(f.t, ownerSite, "project", "update", "study")
	before := f.describeTree(filepath.Dir(f.copy), true)
	planned := f.runMirror(expectedCode, "--dry-run")
	require.Equal(f.t, before, f.describeTree(filepath.Dir(f.copy), true))
	actual := f.runMirror(expectedCode)
	planned.OriginBytes, planned.TransferBytes, planned.LeftoverCount = planned.TransferBytes, 0, actual.LeftoverCount
	require.Equal(f.t, planned, actual)
	return actual
}

func (f *fixture) describeTree(root string, hasAttributes bool) map[string]string {
	tree := map[string]string{}
	err := fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return nil //nolint:nilerr // An absent root is empty.
		}
		if entry.Type() == fs.ModeSymlink {
			tree[name], err = os.Readlink(filepath.Join(root, name))
			return err
		}
		if !entry.IsDir() {
			data, err := os.ReadFile(filepath.Join(root, name))
			require.NoError(f.t, err)
			tree[name] = string(data)
		}
		if info, err := entry.Info(); hasAttributes && err == nil {
			tree[name] += fmt.Sprint(" ", info.Mode(), " ", info.ModTime().UnixNano())
		}
		return nil
	})
	require.NoError(f.t, err)
	return tree
}

func (f *fixture) requireEqualTrees() {
	f.t.Helper()
	expected, actual := f.describeTree(f.source, true), f.describeTree(f.copy, true)
	require.Equal(f.t, slices.Sorted(maps.Keys(expected)), slices.Sorted(maps.Keys(actual)))
	for name := range expected {
		require.True(f.t, expected[name] == actual[name], "%s differs, and ends with %q", name, actual[name][max(0, len(actual[name])-40):])
	}
}

func TestOnlyChangedBlocksAreTransferred(t *testing.T) {
	large := simtest.GenerateBytes(1, 20*blockSize+5)
	runFixture(t, map[string][]byte{"run/large": large, "run/small": []byte("small")}, func(f *fixture) {
		require.Equal(f.t, len(large)+5, f.refreshCopy(0).OriginBytes)
		require.Equal(f.t, result{FileCount: 2, SkippedCount: 2}, f.refreshCopy(0))

		large[7*blockSize+1]++
		f.writeFile(f.source, "run/large", large)
		require.Equal(f.t, blockSize+5, f.refreshCopy(0).OriginBytes)
		f.writeFile(f.source, "run/large", append(large, bytes.Repeat([]byte("x"), blockSize)...))
		require.Equal(f.t, blockSize+5, f.refreshCopy(0).OriginBytes)
		f.requireEqualTrees()

		for _, names := range [][2]string{{"run", "a"}, {"a", "z"}} {
			require.NoError(f.t, os.Rename(filepath.Join(f.source, names[0]), filepath.Join(f.source, names[1])))
			require.Equal(f.t, result{FileCount: 2, DeletedCount: 2}, f.refreshCopy(0))
			f.requireEqualTrees()
		}
	})
}

func TestUnchangedProjectIsNotListedButLocalChangesAreFound(t *testing.T) {
	runFixture(t, map[string][]byte{"a/file": []byte("file"), "b/other": []byte("other")}, func(f *fixture) {
		require.NoError(f.t, os.Mkdir(filepath.Join(f.source, "empty"), 0o755))
		require.NoError(f.t, os.MkdirAll(filepath.Join(f.copy, "empty"), 0o755))
		f.refreshCopy(0)
		countListings := func() int {
			return bytes.Count(f.RunAsUser(f.t, ownerSite, "audit", "study", "--json").Stdout, []byte(`"fetch"`))
		}
		expectedCount := countListings()
		require.Equal(f.t, result{FileCount: 2, SkippedCount: 2}, f.runMirror(0))
		require.Equal(f.t, expectedCount, countListings())

		for _, name := range []string{"a/file", "empty", "b"} {
			require.NoError(f.t, os.RemoveAll(filepath.Join(f.copy, name)))
			f.runMirror(0)
			f.requireEqualTrees()
		}
		f.writeFile(f.copy, "a/file", []byte("FILE"))
		f.runMirror(1)
		f.runMirror(1)
		f.runMirror(0, "--overwrite")
		f.RunAsUser(f.t, ownerSite, "revoke", "study", sim.GetUser(readerSite))
		f.RequireExit(f.t, 3, f.GetUserProfile(readerSite), "fetch", "study:", filepath.Dir(f.copy), "--mirror", "--overwrite")
	})
}

func TestFilesAndEditsOfTheReaderStay(t *testing.T) {
	files := map[string][]byte{}
	for _, name := range []string{"found", "changed", "dropped/edited", "dropped/plain", "same-attributes", "kept"} {
		files[name] = []byte(name)
	}
	runFixture(t, files, func(f *fixture) {
		f.writeFile(f.copy, "found", []byte("found"))
		f.refreshCopy(0)
		info, err := os.Stat(filepath.Join(f.copy, "same-attributes"))
		require.NoError(f.t, err)
		expected := map[string]string{
			"changed": "mine", "dropped/edited": "mine", "dropped/notes": "mine", "same-attributes": "SAME-ATTRIBUTES",
		}
		for name, text := range expected {
			f.writeFile(f.copy, name, []byte(text))
		}
		require.NoError(f.t, os.Chtimes(filepath.Join(f.copy, "same-attributes"), time.Time{}, info.ModTime()))
		f.writeFile(f.source, "changed", []byte("theirs"))
		for _, name := range []string{"found", "dropped", "same-attributes"} {
			require.NoError(f.t, os.RemoveAll(filepath.Join(f.source, name)))
		}
		require.Equal(f.t, result{FileCount: 1, SkippedCount: 1, DeletedCount: 1, FailedCount: 1, LeftoverCount: 4}, f.refreshCopy(1))
		expected["found"], expected["kept"] = "found", "kept"
		require.Equal(f.t, expected, f.describeTree(f.copy, false))

		f.runMirror(0, "--overwrite")
		expected["changed"] = "theirs"
		require.Equal(f.t, expected, f.describeTree(f.copy, false))
	})
}

func TestNothingIsDeletedWithoutAWholeSource(t *testing.T) {
	runFixture(t, map[string][]byte{"a/old": []byte("old"), "b/kept": []byte("kept"), "c/gone": []byte("gone")}, func(f *fixture) {
		f.refreshCopy(0)
		expected, reader, output := f.describeTree(f.copy, false), f.GetUserProfile(readerSite), filepath.Dir(f.copy)
		require.NoError(f.t, os.Remove(filepath.Join(f.source, "a/old")))
		require.NoError(f.t, os.RemoveAll(filepath.Join(f.source, "c")))
		f.writeFile(f.source, "a/new", []byte("new"))
		f.RunAsUser(f.t, ownerSite, "project", "update", "study")

		f.RequireExit(f.t, 0, reader, "fetch", "study:data/b", output, "--mirror")
		f.RequireExit(f.t, 2, reader, "fetch", "study:", output, "--mirror", "--name", "kept")
		f.RequireExit(f.t, 2, f.GetUserProfile(ownerSite), "fetch", "data:", output, "--mirror")
		require.NoError(f.t, f.KillTarget(f.t.Context(), ownerSite+"-agent"))
		f.runMirror(4, "--timeout", "3s")
		f.RunAsUser(f.t, ownerSite, "revoke", "study", sim.GetUser(readerSite))
		f.RequireExit(f.t, 3, reader, "fetch", "study:", output, "--mirror")
		require.Equal(f.t, expected, f.describeTree(f.copy, false))
	})
}

func TestMirrorKnowsItsFilesAfterAMoveAndAnInterruption(t *testing.T) {
	runFixture(t, map[string][]byte{"a": []byte("a"), "b": []byte("b"), "c": []byte("c")}, func(f *fixture) {
		f.refreshCopy(0)
		moved := f.t.TempDir()
		require.NoError(f.t, os.CopyFS(moved, os.DirFS(filepath.Dir(f.copy))))
		f.copy = filepath.Join(moved, "data")
		// A run that fails writes nothing, so a later file with the content that it meant to write is the reader's.
		f.writeFile(f.source, "b", []byte("interrupted"))
		f.RunAsUser(f.t, ownerSite, "project", "update", "study")
		require.NoError(f.t, f.KillTarget(f.t.Context(), ownerSite+"-agent"))
		f.runMirror(4, "--timeout", "3s")
		require.NoError(f.t, f.StartTarget(f.t.Context(), ownerSite+"-agent"))
		f.writeFile(f.copy, "b", []byte("interrupted"))

		require.NoError(f.t, os.Remove(filepath.Join(f.source, "a")))
		f.writeFile(f.source, "b", []byte("new"))
		require.Equal(f.t, result{FileCount: 1, SkippedCount: 1, DeletedCount: 1, FailedCount: 1}, f.refreshCopy(1))
		f.writeFile(f.copy, "b", []byte("b"))
		require.Equal(f.t, result{FileCount: 2, SkippedCount: 1, OriginBytes: 3}, f.refreshCopy(0))
		require.Equal(f.t, f.describeTree(f.source, false), f.describeTree(f.copy, false))
	})
}

func TestRandomChangesAreMirrored(t *testing.T) {
	runFixture(t, map[string][]byte{"anchor": []byte("anchor")}, func(f *fixture) {
		random := rand.New(rand.NewPCG(1, 2))
		// Each name is a file, a link and a directory in turn.
		drawPath := func() string {
			var components []string
			for range 1 + random.IntN(3) {
				components = append(components, []string{"a", "a.b", "c"}[random.IntN(3)])
			}
			return strings.Join(components, "/")
		}
		for round := range 40 {
			for change := range 4 {
				name := drawPath()
				path := filepath.Join(f.source, name)
				for parent := filepath.Dir(path); parent != f.source; parent = filepath.Dir(parent) {
					if info, err := os.Lstat(parent); err == nil && !info.IsDir() {
						require.NoError(f.t, os.Remove(parent))
					}
				}
				require.NoError(f.t, os.MkdirAll(filepath.Dir(path), 0o755))
				if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() && random.IntN(3) == 0 {
					require.NoError(f.t, os.Chmod(path, info.Mode()^0o100))
					continue
				}
				require.NoError(f.t, os.RemoveAll(path))
				switch random.IntN(5) {
				case 0:
					require.NoError(f.t, os.Symlink(fmt.Sprint("absent", round), path))
				case 1:
					require.NoError(f.t, os.Mkdir(path, 0o750))
				case 2, 3:
					f.writeFile(f.source, name, fmt.Append(nil, round, change))
				}
			}
			f.refreshCopy(0)
			f.requireEqualTrees()
		}
	})
}

// A withdrawal changes what a tag serves, and not its item version.
func TestMirrorOfATagNoticesAWithdrawal(t *testing.T) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(5), func(t *testing.T, federation *simtest.Federation) {
		source := federation.WriteFiles(t, "data", map[string][]byte{"kept": []byte("a"), "withdrawn": []byte("b")})
		f := &fixture{federation, t, source, filepath.Join(t.TempDir(), "data")}
		for _, arguments := range [][]string{
			{"publish", source, "--name", "data"}, {"project", "create", "study"}, {"project", "add", "study", "data:"},
			{"grant", "study", sim.GetUser(readerSite)}, {"protect", "study:"}, {"project", "tag", "study", "first"},
		} {
			f.RunAsUser(t, ownerSite, arguments...)
		}
		time.Sleep(time.Second)
		f.runMirror(0, "--tag", "first")
		f.runMirror(0, "--tag", "first")
		f.RunAsUser(t, ownerSite, "project", "remove", "study", "data/withdrawn")
		time.Sleep(time.Second)
		require.Equal(t, 1, f.runMirror(3, "--tag", "first", "--dry-run").FailedCount)
		require.Equal(t, 1, f.runMirror(3, "--tag", "first").FailedCount)
	})
}
