//go:build linux

package agent

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/collections"
	"github.com/fedstore/fedstore/internal/server/agent/indexer"
	"github.com/fedstore/fedstore/internal/server/agent/originals"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

func requireNotifications(t *testing.T) {
	descriptor, err := syscall.InotifyInit1(syscall.IN_CLOEXEC)
	if err != nil {
		t.Skipf("notifications are unavailable: %v", err)
	}
	require.NoError(t, syscall.Close(descriptor))
}

func (f *fixture) renamePath(oldPath, newPath string) {
	require.NoError(f.t, os.Rename(filepath.Join(f.root, oldPath), filepath.Join(f.root, newPath)))
}

func TestNotificationsUpdateTheIndex(t *testing.T) {
	t.Parallel()
	requireNotifications(t)
	f := newFixture(t)
	files := f.writeSampleFiles()
	f.requirePublish()

	f.writeFile("new/deep/file", []byte("new"))
	f.renamePath("a", "b")
	edited := f.overwriteByte("small", files["small"], 0)
	files = map[string][]byte{"small": edited, "new/deep/file": []byte("new"), "b/large": files["a/large"], "b/other": files["a/other"]}
	f.waitUntilIndexed(files)

	// The new and the renamed directory are watched under their present names.
	files["b/other"] = f.overwriteByte("b/other", files["b/other"], 1)
	require.NoError(t, os.Remove(filepath.Join(f.root, "new/deep/file")))
	require.NoError(t, os.Remove(filepath.Join(f.root, "small")))
	f.writeFile("small/child", nil)
	files = map[string][]byte{"small/child": nil, "new/deep": nil, "b/large": files["b/large"], "b/other": files["b/other"]}
	f.waitUntilIndexed(files)
	f.requireServed(files)
	require.Zero(t, f.requirePublish().ChangedCount)
}

// A write through a hard link outside the dataset causes no notification, like one on NFS or Lustre.
func TestScheduledScanFindsChangesWithoutNotifications(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.rescanInterval = "200ms"
	f.startAgent()
	files := f.writeSampleFiles()
	require.NoError(t, os.Link(filepath.Join(f.root, "a/large"), filepath.Join(f.publishRoot, "link")))
	f.requirePublish()
	files["a/large"] = f.overwriteByte("../link", files["a/large"], 7)
	f.waitUntilIndexed(files)
}

func TestChangesWhileStoppedAreFoundAfterRestart(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	files := f.writeSampleFiles()
	f.requirePublish()
	f.agent.Stop()
	f.renamePath("small", "a/moved")
	files["a/moved"] = files["small"]
	delete(files, "small")
	f.startAgent()
	f.waitUntilIndexed(files)
}

func TestGrowingFileIsIndexedAtItsScannedLength(t *testing.T) {
	t.Parallel()
	requireNotifications(t)
	f := newFixture(t)
	files := f.writeSampleFiles()
	growing, err := os.Create(filepath.Join(f.root, "growing"))
	require.NoError(t, err)
	defer growing.Close()
	stopWriting := timing.RepeatInBackground(time.Millisecond, func() { _, _ = growing.WriteString("line\n") })
	// On a loaded machine the writer may pause throughout a scan.
	var result *pb.PublishProgress
	require.Eventually(t, func() bool { result = f.requirePublish(); return len(result.Warnings) > 0 }, time.Minute, time.Millisecond)
	require.Equal(t, "growing", string(result.Warnings[0].Path))
	require.Equal(t, map[string]uint64{"growing_file": 1}, result.OmissionCounts)
	require.Zero(t, result.SkippedCount)
	indexed := f.listFiles()["growing"]
	require.EqualValues(t, content.Sum(bytes.Repeat([]byte("line\n"), int(indexed.Size)/5)), content.Hash(indexed.Hash))

	files["later"] = nil
	f.writeFile("later", nil)
	require.Eventually(t, func() bool { return f.listFiles()["later"] != nil }, time.Minute, 20*time.Millisecond)
	stopWriting()
	files["growing"], err = os.ReadFile(growing.Name())
	require.NoError(t, err)
	f.waitUntilIndexed(files)
}

func TestJobReadsAVersionThatHasGrownAndBeenIndexedAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	data := generateBytes(1, 9*content.BlockSize)
	f.writeFile("log", data[:3*content.BlockSize+7])
	f.requirePublish()
	scanned := f.listFiles()["log"]
	f.writeFile("log", data)
	f.requirePublish()
	f.requireServed(map[string][]byte{"log": data})
	f.agent.Stop()
	// The test calls the source of an agent with the same directories.
	cache, err := statcache.Open(f.stateDirectories, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer cache.Close()
	runtime := f.federation.NewServer(agentPrincipal).Runtime
	runtime.Config.PublishRoots = []string{f.publishRoot}
	registry := collections.NewRegistry(runtime, cache)
	registry.SetCollection(&pb.Collection{Id: scanned.CollectionId, Root: []byte(f.root)}, 0)
	source := originals.NewService(indexer.NewService(registry)).NewSource(originals.PurposeProtect)
	defer source.CloseRoots()
	reader, err := source.OpenFile(t.Context(), scanned)
	require.NoError(t, err)
	defer reader.Close()
	for blockIndex := range content.GetBlockCount(scanned.Size) {
		require.NoError(t, reader.ReadFrame(blockIndex, make([]byte, content.GetFrameSize(scanned.Size, blockIndex))))
	}
}

func TestEmptiedRootIsReportedAndDeletesNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.rescanInterval = "200ms"
	f.startAgent()
	files := f.writeSampleFiles()
	f.requirePublish()
	require.NoError(t, os.Rename(f.root, filepath.Join(f.publishRoot, "unmounted")))
	require.NoError(t, os.Mkdir(f.root, 0o755))
	require.Eventually(t, func() bool {
		families, _ := f.agent.Runtime.Metrics.Gather()
		for _, family := range families {
			if family.GetName() == "fedstore_agent_scan_failures_total" {
				return true
			}
		}
		return false
	}, time.Minute, 20*time.Millisecond)
	_, err := f.callPublish(f.alice, f.newRequest())
	require.ErrorContains(t, err, "--confirm-deletions")
	f.checkIndex(t, files)
}

func TestTwoProcessesOfOneAgentConverge(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.rescanInterval = "200ms"
	files := f.writeSampleFiles()
	f.startAgent()
	f.requirePublish()
	f.agent, f.stateDirectories = nil, []string{t.TempDir()} // The first keeps running.
	f.startAgent()
	for round := range byte(3) {
		files["small"] = []byte{round}
		f.writeFile("small", files["small"])
		f.waitUntilIndexed(files)
	}
	f.requirePublish()
	f.requireServed(files)
}

func TestSparseFileIsServedWithItsHoles(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	data := append([]byte("start"), make([]byte, 3<<20)...)
	f.writeFile("sparse", data[:5])
	require.NoError(t, os.Truncate(filepath.Join(f.root, "sparse"), int64(len(data))))
	f.requirePublish()
	f.requireServed(map[string][]byte{"sparse": data})
}

func TestCollectionsShareOneInotifyInstance(t *testing.T) {
	requireNotifications(t)
	f := newFixture(t)
	files := f.writeSampleFiles()
	f.requirePublish()
	for _, name := range []string{"nested1", "nested2"} {
		_, err := f.callPublish(f.alice, &pb.PublishRequest{Name: name, Root: []byte(f.root + "/a")})
		require.NoError(t, err)
	}
	descriptorPaths, err := filepath.Glob("/proc/self/fd/*")
	require.NoError(t, err)
	require.Len(t, slices.DeleteFunc(descriptorPaths, func(path string) bool {
		target, _ := os.Readlink(path)
		return target != "anon_inode:inotify"
	}), 1)
	files["a/new"] = nil
	f.writeFile("a/new", nil)
	f.waitUntilIndexed(files)
}
