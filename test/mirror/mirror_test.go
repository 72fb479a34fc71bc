// Package mirror tests project add, update and remove on real processes.
package mirror

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const owner, reader = "site01", "site02"

func TestMain(m *testing.M) { simtest.RunTests(m) }

// study is the collection "NAME-data" with the project "NAME", which the reader may read.
type study struct {
	*simtest.Federation
	t                         *testing.T
	project, collection, root string
}

type itemCounts struct {
	AddedCount          int `json:"added_count"`
	ChangedCount        int `json:"changed_count"`
	RemovedCount        int `json:"removed_count"`
	UnresolvedLinkCount int `json:"unresolved_link_count"`
}

func newStudy(t *testing.T, federation *simtest.Federation, name string, files map[string]string) *study {
	s := &study{Federation: federation, t: t, project: name, collection: name + "-data"}
	s.writeFiles(files)
	s.RunAsUser(t, owner, "publish", s.root, "--name", s.collection)
	s.RunAsUser(t, owner, "project", "create", s.project)
	s.RunAsUser(t, owner, "grant", s.project, sim.GetUser(reader))
	return s
}

func (s *study) writeFiles(files map[string]string) {
	contents := map[string][]byte{}
	for path, content := range files {
		contents[path] = []byte(content)
	}
	s.root = s.WriteFiles(s.t, s.collection, contents)
}

func (s *study) removePath(path string) {
	require.NoError(s.t, os.RemoveAll(filepath.Join(s.root, path)))
}

func (s *study) createLink(path, text string) {
	require.NoError(s.t, os.MkdirAll(filepath.Dir(filepath.Join(s.root, path)), 0o755))
	require.NoError(s.t, os.Symlink(text, filepath.Join(s.root, path)))
}

func (s *study) runCommand(expectedCode int, verb string, arguments ...string) sim.CommandResult {
	s.t.Helper()
	return s.RequireExit(s.t, expectedCode, s.GetUserProfile(owner),
		append([]string{"project", verb, s.project}, arguments...)...)
}

func (s *study) requireCounts(expected itemCounts, verb string, arguments ...string) sim.CommandResult {
	s.t.Helper()
	result := s.runCommand(0, verb, append(arguments, "--json")...)
	require.Equal(s.t, []itemCounts{expected}, simtest.DecodeLines[itemCounts](s.t, result))
	return result
}

func (s *study) getTarget(path string) string { return s.collection + ":" + path }

// requireTree fetches the project as the reader, and compares what can be read at each path. It returns the directory.
func (s *study) requireTree(expected map[string]string) string {
	s.t.Helper()
	outputDirectory := s.t.TempDir()
	s.RunAsUser(s.t, reader, "fetch", s.project+":", outputDirectory)
	root, actual := filepath.Join(outputDirectory, s.collection), map[string]string{}
	require.NoError(s.t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil {
			content = []byte("no content")
		}
		actual[path[len(root)+1:]] = string(content)
		return nil
	}))
	require.Equal(s.t, expected, actual)
	return root
}

func TestProjectsMirrorDirectories(t *testing.T) {
	federation := simtest.Start(t, sim.NewTopology(5))
	t.Run("group", func(t *testing.T) {
		for name, run := range map[string]func(*testing.T, *simtest.Federation){
			"update": testUpdate, "types": testTypeChanges, "removal": testRemovedPaths, "annex": testLinks,
			"concurrency": testConcurrentAdditions,
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				run(t, federation)
			})
		}
	})
	t.Run("offline", func(t *testing.T) { testOfflineAgent(t, federation) })
}

func testUpdate(t *testing.T, federation *simtest.Federation) {
	s := newStudy(t, federation, "update", map[string]string{
		"store/zarr.json": "1", "store/c/0": "a", "table/old.parquet": "b", "named/file": "c", "saved/file": "d",
	})
	s.RunAsUser(t, owner, "protect", s.getTarget("saved"))
	s.writeFiles(map[string]string{"store/c/1": "e"})
	s.requireCounts(itemCounts{AddedCount: 5}, "add", s.getTarget("store"), s.getTarget("table"),
		s.getTarget("named/file"))
	s.requireCounts(itemCounts{AddedCount: 1}, "add", s.getTarget("saved"), "--snapshot", "1")

	s.RunAsUser(t, owner, "protect", s.project+":")
	s.runCommand(0, "tag", "first")
	s.removePath("table/old.parquet")
	s.writeFiles(map[string]string{
		"store/zarr.json": "3", "store/c/2": "f", "table/new.parquet": "g", "named/file": "h", "named/other": "i",
		"saved/file": "j", "saved/other": "k",
	})
	s.requireCounts(itemCounts{AddedCount: 2, ChangedCount: 2, RemovedCount: 1}, "update", "--dry-run")
	result := s.requireCounts(itemCounts{AddedCount: 2, ChangedCount: 2, RemovedCount: 1}, "update")
	require.Contains(t, string(result.Stdout), `"retaining_tags":["first"]`)
	require.Equal(t, "b", string(s.RunAsUser(t, reader, "cat", "update:update-data/table/old.parquet", "--tag",
		"first").Stdout))
	s.requireCounts(itemCounts{}, "update")

	mtime := time.Unix(1_000_000_000, 0)
	require.NoError(t, os.Chmod(filepath.Join(s.root, "store/c/0"), 0o600))
	require.NoError(t, os.Chtimes(filepath.Join(s.root, "named/file"), mtime, mtime))
	s.requireCounts(itemCounts{ChangedCount: 2}, "update")
	root := s.requireTree(map[string]string{
		"store/zarr.json": "3", "store/c/0": "a", "store/c/1": "e", "store/c/2": "f", "table/new.parquet": "g",
		"named/file": "h", "saved/file": "d",
	})
	info, err := os.Stat(filepath.Join(root, "store/c/0"))
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o600), info.Mode())
	info, err = os.Stat(filepath.Join(root, "named/file"))
	require.NoError(t, err)
	require.True(t, mtime.Equal(info.ModTime()))
}

func testTypeChanges(t *testing.T, federation *simtest.Federation) {
	s := newStudy(t, federation, "types", map[string]string{"d/file": "a", "d/directory/x": "b", "file": "c",
		"directory/x": "d"})
	s.runCommand(0, "add", s.getTarget("d"), s.getTarget("file"), s.getTarget("directory/x"))
	for _, path := range []string{"d/file", "d/directory", "file", "directory"} {
		s.removePath(path)
	}
	expected := map[string]string{"d/file/x": "e", "d/directory": "f", "file/x": "g", "directory": "h"}
	s.writeFiles(expected)
	s.requireCounts(itemCounts{AddedCount: 2, RemovedCount: 2}, "update")
	s.requireCounts(itemCounts{AddedCount: 2, RemovedCount: 2}, "add", s.getTarget("file/x"), s.getTarget("directory"))
	s.requireTree(expected)
}

func testRemovedPaths(t *testing.T, federation *simtest.Federation) {
	s := newStudy(t, federation, "removal", map[string]string{"d/p1/scan": "a", "d/p2/scan": "b"})
	s.runCommand(0, "add", s.getTarget("d"))
	s.runCommand(0, "remove", s.collection+"/d/p2")
	s.writeFiles(map[string]string{"d/p1/new": "c", "d/p2/new": "d"})
	s.requireCounts(itemCounts{AddedCount: 1}, "update")
	require.Contains(t, string(s.requireCounts(itemCounts{}, "add", s.getTarget("")).Stderr), "removal-data/d/p2")
	s.requireTree(map[string]string{"d/p1/scan": "a", "d/p1/new": "c"})
	s.requireCounts(itemCounts{AddedCount: 2}, "add", s.getTarget("d/p2"))
}

func testLinks(t *testing.T, federation *simtest.Federation) {
	const first, second = ".git/annex/objects/Xq/KEY1/KEY1", ".git/annex/objects/9z/KEY2/KEY2"
	s := newStudy(t, federation, "annex", map[string]string{first: "a", second: "b", "sub/plain": "c", "shared/x": "d"})
	s.createLink("sub/one", "../"+first)
	s.createLink("sub/inside", "plain")
	s.createLink("sub/outside", "/nonexistent/file")
	require.Contains(t, string(s.runCommand(1, "add", s.getTarget("sub")).Stderr), first)
	require.Empty(t, s.RunAsUser(t, owner, "ls", "-r", "annex:").Stdout)
	result := s.requireCounts(itemCounts{AddedCount: 5, UnresolvedLinkCount: 1}, "add", s.getTarget("sub"), "--links",
		"content")
	require.Contains(t, string(result.Stderr), "annex-data/sub/outside")
	expected := map[string]string{first: "a", "sub/one": "a", "sub/plain": "c", "sub/inside": "c",
		"sub/outside": "no content"}
	s.requireTree(expected)

	s.createLink("sub/two", "../"+second)
	s.runCommand(1, "update", "--dry-run")
	s.runCommand(1, "update")
	s.requireCounts(itemCounts{AddedCount: 1, UnresolvedLinkCount: 1}, "update", "--links", "keep")
	require.Contains(t, string(s.requireCounts(itemCounts{UnresolvedLinkCount: 1}, "update").Stderr), "sub/two")
	expected["sub/two"] = "no content"
	s.requireTree(expected)

	// The directory behind a link is mirrored, and its own links are followed.
	s.createLink("sub/directory", "../shared")
	s.createLink("shared/two", "../sub/two")
	s.requireCounts(itemCounts{AddedCount: 4, UnresolvedLinkCount: 1}, "update", "--links", "content")
	s.writeFiles(map[string]string{"shared/y": "e"})
	s.requireCounts(itemCounts{AddedCount: 1, UnresolvedLinkCount: 1}, "update")

	// The link is unchanged, but the update drops its target.
	require.NoError(t, os.Remove(filepath.Join(s.root, "sub/plain")))
	result = s.requireCounts(itemCounts{RemovedCount: 1, UnresolvedLinkCount: 2}, "update")
	require.Contains(t, string(result.Stderr), "sub/inside")

	// The absent target of an unchanged link is created outside the project. The link no longer dangles, so the
	// update names it without counting it.
	s.createLink("sub/input", "../raw/input")
	s.requireCounts(itemCounts{AddedCount: 1, UnresolvedLinkCount: 3}, "update")
	s.writeFiles(map[string]string{"raw/input": "f"})
	require.Contains(t, string(s.requireCounts(itemCounts{UnresolvedLinkCount: 2}, "update").Stderr), "annex-data/sub/input")

	s.runCommand(0, "remove", s.collection+"/"+first)
	require.Contains(t, string(s.runCommand(1, "update", "--links", "content").Stderr), "was removed")
}

func testConcurrentAdditions(t *testing.T, federation *simtest.Federation) {
	const commandCount = 8
	expected := map[string]string{}
	for i := range commandCount {
		expected[fmt.Sprint("d/", i)] = "a"
	}
	s := newStudy(t, federation, "concurrency", expected)
	var commands sync.WaitGroup
	addedCounts := make([]int, commandCount)
	for i := range commandCount {
		commands.Go(func() {
			addedCounts[i] = simtest.DecodeLines[itemCounts](t,
				s.runCommand(0, "add", s.getTarget("d"), "--json"))[0].AddedCount
		})
	}
	commands.Wait()
	require.ElementsMatch(t, append(make([]int, commandCount-1), commandCount), addedCounts)
	s.requireTree(expected)
}

func testOfflineAgent(t *testing.T, federation *simtest.Federation) {
	s := newStudy(t, federation, "offline", map[string]string{"d/file": "a"})
	s.createLink("links/one", "../d/file")
	s.RunAsUser(t, owner, "protect", s.getTarget(""))
	require.NoError(t, s.KillTarget(t.Context(), owner+"-agent"))
	require.Contains(t, string(s.runCommand(4, "add", s.getTarget("d"), "--timeout", "5s").Stderr), "--no-scan")
	s.requireCounts(itemCounts{AddedCount: 1}, "add", s.getTarget("d"), "--no-scan")
	s.requireCounts(itemCounts{AddedCount: 1}, "add", s.getTarget("links"), "--snapshot", "1", "--links", "keep")
	s.requireTree(map[string]string{"d/file": "a", "links/one": "a"})
}
