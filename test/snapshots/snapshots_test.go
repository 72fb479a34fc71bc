// Package snapshots tests protect, restores and pruning of trees that change, on real processes.
package snapshots

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const ownerSite = "site01"

func TestMain(m *testing.M) { simtest.RunTests(m) }

// collection is a published directory of its own on a shared federation.
type collection struct {
	*simtest.Federation
	t               *testing.T
	name, directory string
}

func (c *collection) runCommand(expectedCode int, arguments ...string) sim.CommandResult {
	c.t.Helper()
	return c.RequireExit(c.t, expectedCode, c.GetUserProfile(ownerSite), arguments...)
}

func (c *collection) getPath(path string) string { return filepath.Join(c.directory, path) }

// writeFiles gives each file its own path and suffix as its content.
func (c *collection) writeFiles(suffix string, paths ...string) {
	files := map[string][]byte{}
	for _, path := range paths {
		files[path] = []byte(path + suffix)
	}
	c.directory = c.WriteFiles(c.t, c.name, files)
}

func (c *collection) publishFiles(paths ...string) {
	c.writeFiles("", paths...)
	c.runCommand(0, "publish", c.directory, "--name", c.name)
}

type protectResult struct {
	FileCount           int    `json:"file_count"`
	UnresolvedLinkCount int    `json:"unresolved_link_count"`
	SnapshotID          uint64 `json:"snapshot_id"`
}

func (c *collection) protectPath(expectedCode int, path string, arguments ...string) (result protectResult) {
	c.t.Helper()
	output := c.runCommand(expectedCode, append([]string{"protect", c.name + ":" + path, "--json"}, arguments...)...)
	require.NoError(c.t, output.DecodeJSON(&result))
	return result
}

type snapshot struct {
	ID        uint64 `json:"id"`
	Time      string `json:"time"`
	FileCount int    `json:"file_count"`
	Complete  bool   `json:"complete"`
}

func (c *collection) listSnapshots(arguments ...string) []snapshot {
	c.t.Helper()
	return simtest.DecodeLines[snapshot](c.t, c.runCommand(0, append([]string{"snapshot", "--json"}, arguments...)...))
}

// readTree describes every entry beneath directory by its mode, content and, unless it is a link, mtime.
func readTree(t *testing.T, directory string) map[string]string {
	tree := map[string]string{}
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err != nil || path == directory {
			return err
		}
		var content []byte
		if info.Mode()&fs.ModeSymlink != 0 {
			tree[path[len(directory)+1:]], err = os.Readlink(path)
			return err
		} else if !info.IsDir() {
			content, err = os.ReadFile(path)
		}
		tree[path[len(directory)+1:]] = fmt.Sprintf("%s %d %x", info.Mode(), info.ModTime().UnixNano(), sha256.Sum256(content))
		return err
	}))
	return tree
}

// restoreTree fetches the collection from fragments.
func (c *collection) restoreTree(expectedCode int, arguments ...string) (tree map[string]string, stderr string) {
	c.t.Helper()
	output := c.t.TempDir()
	result := c.runCommand(expectedCode, append([]string{"fetch", c.name + ":", output, "--source", "durable"}, arguments...)...)
	return readTree(c.t, output), string(result.Stderr)
}

func (c *collection) requireSnapshot(id uint64, expected map[string]string) {
	c.t.Helper()
	actual, _ := c.restoreTree(0, "--snapshot", fmt.Sprint(id))
	require.Equal(c.t, expected, actual)
}

func (c *collection) listPaths(arguments ...string) []string {
	c.t.Helper()
	return strings.Fields(string(c.runCommand(0, append([]string{"ls", "-r"}, arguments...)...).Stdout))
}

func TestSnapshots(t *testing.T) {
	topology := sim.NewTopology(5)
	topology.RetentionPeriod = "5s"
	federation := simtest.Start(t, topology)
	for name, run := range map[string]func(*collection){
		"changing": testChangingTree, "subtree": testSubtree, "missing": testMissingEntries, "links": testLinkTargets,
		"pruned": testPrune, "released": testUnprotect, "concurrent": testConcurrentProtects, "retained": testRetentionRace,
		"large": testLargeTree, "linked-release": testLinksKeepSnapshotDirectories,
		"fixed-files": testSnapshotFilesStayPinned, "missing-mode": testModeOfMissingDirectory,
		"longest": testLongestPathInAProject, "repeated-add": testRepeatedAdditionRenewsLinkTargets,
		"alias": testChainLinkSharesNoNeighbour, "dropped": testSnapshotHasDroppedTarget,
		"retargeted": testRetargetedChainLink, "parent-only": testTraversedDirectoryIsNoTarget,
		"through-link": testAdditionThroughLink, "traversed": testPinnedLinkThroughDirectories,
		"reverted": testProjectProtectOfARevertedFile, "times": testTimesOfCopies,
		"retyped": testProjectProtectKeepsItsMetadata, "audited": testCancelledReleaseIsAudited,
		"audited-refusal": testRefusedReleaseIsNotAudited,
		"returned":        testReturnedDirectoryIsRestored, "superseded": testSupersededItemDoesNotBecomeLatest,
		"unlinked": testRemovedLinkTakesItsTarget, "relinked": testUpdateDropsFormerTargets,
		"unlinked-tree": testRemovedDirectoryLink, "unlinked-tag": testWithdrawnLinkTakesItsTarget,
		"unlinked-chain": testChainEndsAtRemovedLink, "relinked-chain": testChainEndsAtRedirectedLink,
		"unlinked-alias": testChainLinkKeepsNoDirectory, "relinked-named": testNamedChainLinkKeepsItsTarget,
		"unlinked-nested": testNestedTargetStaysMirrored, "rechecked": testUpdateRecordsUnchangedLink,
		"relinked-fixed": testChainEndsAtSnapshotLink, "unlinked-named": testNamedFileOutlivesDirectoryTarget,
		"relinked-index":     testUnscannedUpdateRecordsRedirectedChain,
		"relinked-later":     testDanglingChainContinuesThroughNewLink,
		"unlinked-above":     testTargetAboveFormerNamedPathLeaves,
		"foreign-target":     testForeignProtectChecksLinkTargets,
		"foreign-root":       testForeignProtectResolvesAbsoluteLinks,
		"complete-directory": testCompleteTargetDirectoryIsMirrored, "snapshot-chain": testSnapshotLinkInATargetDirectoryIsFollowed,
		"unchanged-directory": testUnchangedTargetDirectoryIsFollowed, "chain-directory": testDirectoryOfChainLinksIsFollowed,
		"beneath-file": testLinkBeneathFileKeepsOnlyItsTarget, "replaced-link": testChainKeepsNoReplacementOfItsLink,
		"unlinked-audit": testAuditListsRemovedTargets,
		"types":          testVersionsIncludeEachSavedType, "kept-link": testKeptLinkInATargetDirectoryAddsNothing,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(&collection{Federation: federation, t: t, name: name})
		})
	}
}

func testChangingTree(c *collection) {
	t := c.t
	c.publishFiles("old/a", "old/b", "becomes-directory", "becomes-file/x", "mode")
	c.writeFiles("", "never-published")
	require.NoError(t, os.Chmod(c.getPath("old"), 0o700))
	first := readTree(t, c.directory)
	require.Equal(t, protectResult{FileCount: 6, SnapshotID: 1}, c.protectPath(0, ""))
	require.Equal(t, protectResult{SnapshotID: 1}, c.protectPath(0, ""))

	require.NoError(t, errors.Join(
		os.Rename(c.getPath("old"), c.getPath("new")), os.Remove(c.getPath("never-published")),
		os.Remove(c.getPath("becomes-directory")), os.RemoveAll(c.getPath("becomes-file")), os.Chmod(c.getPath("mode"), 0o600),
	))
	c.writeFiles("", "becomes-directory/y", "becomes-file")
	second := readTree(t, c.directory)
	require.EqualValues(t, 2, c.protectPath(0, "").SnapshotID)
	require.NoError(t, os.RemoveAll(c.directory))

	c.requireSnapshot(1, first)
	c.requireSnapshot(2, second)
	snapshots := c.listSnapshots("list", c.name)
	require.Equal(t, []int{6, 5}, []int{snapshots[0].FileCount, snapshots[1].FileCount})
	atFirst, _ := c.restoreTree(0, "--at", snapshots[0].Time)
	require.Equal(t, first, atFirst)
	require.Equal(t, "becomes-directory/\nbecomes-file\nmode\nnew/\n",
		string(c.runCommand(0, "ls", c.name+":", "--snapshot", "2").Stdout))
	require.Equal(t, "old/a", string(c.runCommand(0, "cat", c.name+":old/a", "--snapshot", "1").Stdout))
	require.Contains(t, string(c.runCommand(3, "cat", c.name+":old/a", "--at", snapshots[1].Time).Stderr), "last snapshot that has it is 1")
	c.runCommand(3, "ls", c.name+":", "--snapshot", "3")
	require.Equal(t, strings.Fields(`removed becomes-directory added becomes-directory/y added becomes-file
		removed becomes-file/x changed mode removed never-published added new/a added new/b removed old/a removed old/b`),
		strings.Fields(string(c.runCommand(0, "snapshot", "diff", c.name, "1", "2").Stdout)))

	c.runCommand(0, "project", "create", "changing-study")
	c.runCommand(0, "project", "add", "changing-study", c.name+":", "--at", snapshots[1].Time)
	require.Equal(t, strings.Fields("changing/becomes-directory/y changing/becomes-file changing/mode changing/new/a changing/new/b"),
		c.listPaths("changing-study:"))
}

func testSubtree(c *collection) {
	t := c.t
	c.publishFiles("a", "other/x", "other/y")
	c.protectPath(0, "")
	require.NoError(t, errors.Join(os.Remove(c.getPath("a")), os.Remove(c.getPath("other/x"))))
	c.writeFiles("", "a/b/c", "a/unscanned")
	require.NoError(t, os.Chmod(c.getPath("a"), 0o700))
	require.EqualValues(t, 2, c.protectPath(0, "a/b").SnapshotID)
	// The ancestor replaces the file of its name, and the deletion outside the path is not recorded.
	require.Equal(t, []string{"a/b/c", "other/x", "other/y"}, c.listPaths(c.name+":", "--snapshot", "2"))
	restored, _ := c.restoreTree(0, "--snapshot", "2")
	require.Equal(t, readTree(t, c.directory)["a"], restored["a"])
	require.Contains(t, string(c.runCommand(3, "protect", c.name+":other/x").Stderr), "records its removal")
	require.Equal(t, []string{"a/b/c", "other/y"}, c.listPaths(c.name+":", "--snapshot", "3"))
	c.runCommand(3, "protect", c.name+":other/x")
}

func testMissingEntries(c *collection) {
	t := c.t
	c.publishFiles("good", "deep/file")
	c.protectPath(0, "")
	// No user, root included, can index a path of over 8,192 bytes.
	root, err := os.OpenRoot(c.getPath("deep"))
	require.NoError(t, err)
	defer root.Close()
	require.NoError(t, root.MkdirAll(strings.Repeat(strings.Repeat("d", 200)+"/", 42), 0o755))
	c.writeFiles("", "added")
	require.EqualValues(t, 2, c.protectPath(1, "").SnapshotID)
	require.False(t, c.listSnapshots("list", c.name)[1].Complete)
	require.Contains(t, string(c.runCommand(5, "fetch", c.name+":", t.TempDir(), "--snapshot", "2").Stderr), "incomplete")
	require.Equal(t, "added", string(c.runCommand(0, "cat", c.name+":added", "--snapshot", "2").Stdout))

	// The incomplete snapshot does not count, and is kept only as the last one.
	require.Empty(t, c.listSnapshots("prune", c.name, "--keep-last", "1"))
	require.NoError(t, root.RemoveAll(strings.Repeat("d", 200)))
	c.requireSnapshot(c.protectPath(0, "").SnapshotID, readTree(t, c.directory))
	require.True(t, c.listSnapshots("list", c.name)[2].Complete)
}

func testLinkTargets(c *collection) {
	t := c.t
	c.publishFiles(".git/annex/objects/ab/key", ".git/annex/objects/cd/unused", "data/plain")
	require.NoError(t, errors.Join(
		os.Symlink("../.git/annex/objects/ab/key", c.getPath("data/annexed")), os.Symlink("/etc/hostname", c.getPath("data/outside")),
	))
	require.Equal(t, protectResult{FileCount: 4, UnresolvedLinkCount: 1, SnapshotID: 1}, c.protectPath(0, "data"))
	require.Equal(t, []string{".git/annex/objects/ab/key", "data/annexed", "data/outside", "data/plain"},
		c.listPaths(c.name+":", "--snapshot", "1"))
}

func (c *collection) listVersions() (paths []string) {
	for _, entry := range simtest.DecodeLines[struct{ Path string }](c.t, c.runCommand(0, "ls", "-r", "--versions", "--json", c.name+":")) {
		paths = append(paths, entry.Path)
	}
	return paths
}

func (c *collection) waitForVersions(expected ...string) {
	simtest.WaitUntil(c.t, func() error {
		if actual := c.listVersions(); !slices.Equal(expected, actual) {
			return fmt.Errorf("the versions are %q, expected %q", actual, expected)
		}
		return nil
	})
}

func testPrune(c *collection) {
	t := c.t
	c.publishFiles("changing", "constant", "held", "pinned")
	c.protectPath(0, "held", "--retain-until", "2200-01-01")
	c.protectPath(0, "")
	c.runCommand(0, "project", "create", "pruned-study")
	c.runCommand(0, "project", "add", "pruned-study", c.name+":pinned")
	c.runCommand(0, "protect", "pruned-study:")
	c.writeFiles(" again", "changing", "held", "pinned")
	require.EqualValues(t, 3, c.protectPath(0, "").SnapshotID)

	c.runCommand(2, "snapshot", "prune", c.name)
	require.Len(t, c.listSnapshots("prune", c.name, "--keep-last", "1", "--dry-run"), 1)
	snapshots := c.listSnapshots("list", c.name)
	require.Len(t, snapshots, 3)
	require.EqualValues(t, 2, c.listSnapshots("prune", c.name, "--keep-daily", "1")[0].ID)
	c.waitForVersions("changing", "constant", "held", "held", "pinned", "pinned")
	c.runCommand(3, "ls", c.name+":", "--snapshot", "2")
	require.Equal(t, "held", string(c.runCommand(0, "cat", c.name+":held", "--at", snapshots[0].Time).Stdout))
	require.Contains(t, string(c.runCommand(3, "cat", c.name+":held", "--at", snapshots[1].Time).Stderr), "has been pruned")
	c.requireSnapshot(3, readTree(t, c.directory))
	require.Equal(t, "held", string(c.runCommand(0, "cat", c.name+":held", "--snapshot", "1").Stdout))
	require.Equal(t, "pinned", string(c.runCommand(0, "cat", c.name+":pinned", "--snapshot", "0").Stdout))
}

func testUnprotect(c *collection) {
	t := c.t
	c.publishFiles("kept", "released")
	c.protectPath(0, "")
	c.writeFiles(" again", "released")
	c.protectPath(0, "")
	c.runCommand(0, "unprotect", c.name+":released")
	simtest.WaitUntil(t, func() error {
		if bytes.Contains(c.runCommand(0, "ls", "--versions", "--json", c.name+":released").Stdout, []byte("delete_after")) {
			return errors.New("the released copies have not been deleted")
		}
		return nil
	})
	restored, stderr := c.restoreTree(3, "--snapshot", "1")
	require.Contains(t, stderr, "released")
	require.Equal(t, []string{"kept"}, slices.Collect(maps.Keys(restored)))
	require.Equal(t, protectResult{FileCount: 1, SnapshotID: 3}, c.protectPath(0, ""))
	c.requireSnapshot(3, readTree(t, c.directory))
}

func (c *collection) openClient() *client.Client {
	user, err := client.Open(c.GetUserProfile(ownerSite), client.Options{Timeout: simtest.Timeout})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { user.Close() })
	return user
}

// Each protect's snapshot has the file that was written before it began, and no later one loses it.
func testConcurrentProtects(c *collection) {
	t := c.t
	c.publishFiles("first")
	user := c.openClient()
	ids, errs := make([]uint64, 8), make([]error, 8)
	var protects sync.WaitGroup
	for i := range ids {
		path := fmt.Sprintf("%d/file", i)
		c.writeFiles("", path)
		protects.Go(func() {
			result, err := user.Protect(t.Context(), client.Target{Name: c.name, Path: path[:i%2]}, client.ProtectOptions{})
			ids[i], errs[i] = result.SnapshotID, err
		})
	}
	protects.Wait()
	require.NoError(t, errors.Join(errs...))
	for _, snapshot := range c.listSnapshots("list", c.name) {
		paths := c.listPaths(c.name+":", "--snapshot", fmt.Sprint(snapshot.ID))
		require.Len(t, paths, snapshot.FileCount)
		for i, id := range ids {
			require.True(t, snapshot.ID < id || slices.Contains(paths, fmt.Sprintf("%d/file", i)), "snapshot %d lacks file %d", snapshot.ID, i)
		}
	}
}

// Whenever a protect with a retention succeeds, its copy is retained, whatever unprotect ran beside it.
func testRetentionRace(c *collection) {
	t := c.t
	c.publishFiles("first")
	user := c.openClient()
	for round := range 12 {
		path := fmt.Sprint(round)
		c.writeFiles("", path+"/old")
		c.protectPath(0, path)
		c.writeFiles("", path+"/new")
		var unprotectErr error
		var unprotect sync.WaitGroup
		unprotect.Go(func() {
			time.Sleep(time.Duration(round*round) * 3 * time.Millisecond)
			_, unprotectErr = user.Unprotect(t.Context(), client.Target{Name: c.name, Path: path + "/old"}, client.UnprotectOptions{})
		})
		options := client.ProtectOptions{RetainUntil: time.Now().Add(time.Hour)}
		_, protectErr := user.Protect(t.Context(), client.Target{Name: c.name, Path: path}, options)
		unprotect.Wait()
		require.True(t, protectErr == nil || unprotectErr == nil, "both failed: %v; %v", protectErr, unprotectErr)
		for entry, err := range user.List(t.Context(), client.Target{Name: c.name, Path: path}, client.ListOptions{Linearizable: true}) {
			require.NoError(t, err)
			isRetained := entry.Durable && entry.RetainUntil.Equal(options.RetainUntil)
			require.Equal(t, protectErr == nil || entry.Path == path+"/new", isRetained, "%+v after %v", entry, protectErr)
		}
	}
}

// A large tree is compared during its scan. Changes that were indexed before it and by it both count.
func testLargeTree(c *collection) {
	t := c.t
	c.publishFiles("indexed", "removed", "scanned")
	require.NoError(t, os.Mkdir(c.getPath("bulk"), 0o755))
	for i := range 30_000 {
		require.NoError(t, os.WriteFile(c.getPath(fmt.Sprint("bulk/", i)), nil, 0o644))
	}
	c.protectPath(0, "")
	c.writeFiles(" again", "indexed")
	c.publishFiles()
	c.writeFiles(" again", "scanned", "bulk/added")
	require.NoError(t, os.Remove(c.getPath("removed")))
	require.Equal(t, protectResult{FileCount: 3, SnapshotID: 2}, c.protectPath(0, ""))
	require.Equal(t, strings.Fields("added bulk/added changed indexed removed removed changed scanned"),
		strings.Fields(string(c.runCommand(0, "snapshot", "diff", c.name, "1", "2").Stdout)))
	require.Equal(t, protectResult{SnapshotID: 2}, c.protectPath(0, ""))
}
