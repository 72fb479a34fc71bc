//go:build linux

package agent

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/publisher"
)

func (f *fixture) writeSampleFiles() map[string][]byte {
	files := map[string][]byte{"small": []byte("small"), "a/large": generateBytes(1, 5*content.BlockSize+1), "a/other": []byte("other")}
	for path, data := range files {
		f.writeFile(path, data)
	}
	return files
}

func TestEveryKindOfEntryRoundTrips(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	expected := map[string][]byte{"empty": {}, "line\nfeed": {1}, "\xff\xfe/\x80": {2}, strings.Repeat("n", 255): {3}, "Case": {4}, "case": {5}, "e\u0301": {6}, "\u00e9": {7}}
	for _, size := range []int{content.BlockSize - 1, content.BlockSize, content.BlockSize + 1, 9 * content.BlockSize} {
		expected[fmt.Sprint("sizes/", size)] = generateBytes(byte(size), size)
	}
	for i := range publisher.MaxBatchChangeCount / 16 {
		expected[fmt.Sprint("many/", i)] = []byte(fmt.Sprint(i))
	}
	for path, data := range expected {
		f.writeFile(path, data)
	}
	for path, target := range map[string]string{"loop": "loop", "outside": "/etc", "parent": "..", "dangling": "no\xffwhere"} {
		require.NoError(t, os.Symlink(target, filepath.Join(f.root, path)))
		expected[path] = []byte(target)
	}
	require.NoError(t, os.Link(filepath.Join(f.root, "case"), filepath.Join(f.root, "hardlink")))
	expected["hardlink"] = expected["case"]
	fileCount := len(expected)
	for _, path := range []string{"deep/empty", "only-fifo"} {
		require.NoError(t, os.MkdirAll(filepath.Join(f.root, path), 0o755))
		expected[path] = nil
	}
	require.NoError(t, syscall.Mkfifo(filepath.Join(f.root, "only-fifo/fifo"), 0o644))

	first := f.requirePublish()
	require.True(t, first.Created)
	require.EqualValues(t, []int{fileCount, fileCount, 1}, []int{int(first.FileCount), int(first.ChangedCount), int(first.SkippedCount)})
	f.requireServed(expected)
	require.Equal(t, pb.EntryType_ENTRY_TYPE_SYMLINK, f.listFiles()["outside"].Type)
	require.Equal(t, pb.EntryType_ENTRY_TYPE_DIRECTORY, f.listFiles()["deep/empty"].Type)

	second := f.requirePublish()
	require.Equal(t, []uint64{first.FileCount, first.TotalBytes, 0, 0}, []uint64{second.FileCount, second.TotalBytes, second.ChangedCount, second.HashedBytes})
}

func TestOverwriteWithSameSizeAndMtimeIsNeverServed(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	files := f.writeSampleFiles()
	f.requirePublish()
	indexed := f.listFiles()
	for path, offset := range map[string]int{"small": 0, "a/large": 3 * content.BlockSize} {
		// A write through a link outside the dataset causes no notification.
		link := filepath.Join("..", filepath.Base(path))
		require.NoError(t, os.Link(filepath.Join(f.root, path), filepath.Join(f.root, link)))
		original := files[path]
		files[path] = f.overwriteByte(link, original, offset)
		data, err := f.readFile(f.alice, indexed[path])
		require.Equal(t, errcode.Corrupt, errcode.Get(err))
		require.ErrorContains(t, err, "content changed")
		require.True(t, bytes.Equal(original[:offset], data))
	}
	f.waitUntilIndexed(files)
	f.requireServed(files)
}

func TestReplacedPathIsNotFollowedOrBlockedOn(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	files := f.writeSampleFiles()
	f.requirePublish()
	indexed := f.listFiles()
	// The link leads to the indexed bytes, so only the refusal to follow it can make the read fail.
	outside := filepath.Join(f.publishRoot, "outside")
	require.NoError(t, os.Rename(filepath.Join(f.root, "a"), outside))
	require.NoError(t, os.Symlink(outside, filepath.Join(f.root, "a")))
	require.NoError(t, os.Remove(filepath.Join(f.root, "small")))
	require.NoError(t, syscall.Mkfifo(filepath.Join(f.root, "small"), 0o644))
	for path := range files {
		data, err := f.readFile(f.alice, indexed[path])
		require.Equal(t, errcode.Corrupt, errcode.Get(err), path)
		require.NotContains(t, err.Error(), f.publishRoot)
		require.Empty(t, data)
	}
}

func TestOnlyAuthorizedCallersAreServed(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.writeSampleFiles()
	f.requirePublish()
	small := f.listFiles()["small"]
	_, err := f.callPublish(f.bob, f.newRequest())
	require.Equal(t, errcode.Denied, errcode.Get(err))
	_, err = f.readFile(f.bob, small)
	require.Equal(t, 3, errcode.GetExitCode(err))

	f.writeFile("unindexed", []byte("small"))
	f.writeFile("../sibling", []byte("small"))
	for _, path := range []string{"unindexed", "../sibling", "a/../small"} {
		file := proto.CloneOf(small)
		file.Path = []byte(path)
		data, err := f.readFile(f.alice, file)
		require.Error(t, err, path)
		require.Empty(t, data)
	}
}

func TestPublishRefusesBadDirectories(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.writeFile("file", nil)
	require.NoError(t, os.Symlink(t.TempDir(), filepath.Join(f.root, "link")))
	for root, expectedCode := range map[string]errcode.Code{
		t.TempDir(): errcode.Denied, f.root + "/link": errcode.Denied, f.publishRoot + "/..": errcode.Denied,
		f.root + "/absent": errcode.NotFound, f.root + "/file": errcode.NotFound, "relative": errcode.Invalid,
	} {
		_, err := f.callPublish(f.alice, &pb.PublishRequest{Name: collectionName, Root: []byte(root)})
		require.Equal(t, expectedCode, errcode.Get(err), "%s: %v", root, err)
	}
}

func TestExclusionsAreRememberedAndStateIsPrivate(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	files := f.writeSampleFiles()
	f.writeFile("state/key", []byte("secret"))
	f.stateDirectories = []string{filepath.Join(f.root, "state")}
	f.startAgent()
	f.requirePublish()
	f.checkIndex(t, files)

	request := f.newRequest()
	request.Excludes, request.DryRun = []string{"lar*"}, true
	result, err := f.callPublish(f.alice, request)
	require.NoError(t, err)
	require.Equal(t, []uint64{2, 1}, []uint64{result.FileCount, result.ChangedCount})
	f.checkIndex(t, files)

	request.DryRun = false
	_, err = f.callPublish(f.alice, request)
	require.NoError(t, err)
	delete(files, "a/large")
	f.requirePublish()
	f.checkIndex(t, files)
}

func TestRestartKeepsTheCache(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	files := f.writeSampleFiles()
	f.requirePublish()
	f.startAgent()
	f.requireServed(files)
	result := f.requirePublish()
	require.Zero(t, result.HashedBytes+result.ChangedCount)
}

func TestRestartWithEmptyStateServesAndSendsOnlyDifferences(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	files := f.writeSampleFiles()
	f.requirePublish()
	f.stateDirectories = []string{t.TempDir()}
	f.startAgent()
	f.requireServed(files)

	require.NoError(t, os.Remove(filepath.Join(f.root, "a/other")))
	delete(files, "a/other")
	require.LessOrEqual(t, f.requirePublish().ChangedCount, uint64(1)) // A background scan may be first.
	f.requireServed(files)
}

func TestRestartWithOldStateReconciles(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	files := f.writeSampleFiles()
	f.requirePublish()
	oldDirectories := f.stateDirectories
	f.stateDirectories = []string{t.TempDir()}
	f.startAgent()

	// The old state knows neither that "added" is in the index nor that "a" is not.
	f.writeFile("added", nil)
	require.NoError(t, os.Rename(filepath.Join(f.root, "a"), filepath.Join(f.publishRoot, "a")))
	f.requirePublish()
	f.checkIndex(t, map[string][]byte{"small": files["small"], "added": nil})
	f.agent.Stop()
	require.NoError(t, os.Rename(filepath.Join(f.publishRoot, "a"), filepath.Join(f.root, "a")))
	require.NoError(t, os.Remove(filepath.Join(f.root, "added")))

	f.stateDirectories = oldDirectories
	f.startAgent()
	f.requirePublish()
	f.requireServed(files)
}

func TestFencedAgentRepairsTheIndexWithoutLocalChanges(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	files := f.writeSampleFiles()
	f.requirePublish()
	session, response, err := publisher.Begin(t.Context(), pb.NewPublishingClient(f.federation.NewProfile(agentPrincipal).Core))
	require.NoError(t, err)
	go func() { _ = session.Run(t.Context()) }()
	require.NoError(t, session.Send(t.Context(), &pb.ChangeBatch{CollectionId: response.Collections[0].Id, DeletedPaths: [][]byte{[]byte("small")}}, nil))
	_, err = session.Flush(t.Context())
	require.NoError(t, err)

	require.EqualValues(t, 1, f.requirePublish().ChangedCount)
	f.checkIndex(t, files)
}

func TestPublishAfterUnpublishSendsEverything(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	files := f.writeSampleFiles()
	f.requirePublish()
	_, err := pb.NewCatalogClient(f.alice.Core).UnpublishCollection(t.Context(), &pb.ChangeNameRequest{Name: collectionName, RequestId: generateBytes(1, 16)})
	require.NoError(t, err)
	require.EqualValues(t, len(files), f.requirePublish().ChangedCount)
	f.requireServed(files)
}

func TestLossOfTheStateDiskWhileRunning(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	files := f.writeSampleFiles()
	f.requirePublish()
	require.NoError(t, os.Rename(f.stateDirectories[0], filepath.Join(t.TempDir(), "lost")))
	for i := range 5 {
		path := fmt.Sprint("new", i)
		files[path] = generateBytes(byte(i), 2*content.BlockSize)
		f.writeFile(path, files[path])
		f.requirePublish()
		f.requireServed(files)
	}
}
