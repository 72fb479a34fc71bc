package catalog

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
)

// projectModel is the reference implementation of a project: maps from COLLECTION/PATH to size.
type projectModel struct {
	*fixture
	project       string
	collectionIDs map[string]uint64
	current       map[string]uint64
	pinned        map[string]uint64
}

func selectWithin(files map[string]uint64, prefixes ...string) map[string]uint64 {
	selected := maps.Clone(files)
	maps.DeleteFunc(selected, func(path string, _ uint64) bool {
		return !slices.ContainsFunc(prefixes, func(prefix string) bool { return names.IsWithin([]byte(path), []byte(prefix)) })
	})
	return selected
}

// drawPath returns paths whose names sort on both sides of "/".
func (m *projectModel) drawPath(t *rapid.T, minDepth int) string {
	components := rapid.SliceOfN(rapid.SampledFrom([]string{"a", "a.", "a0"}), minDepth, 2).Draw(t, "components")
	collection := rapid.SampledFrom(slices.Sorted(maps.Keys(m.collectionIDs))).Draw(t, "collection")
	return strings.Join(append([]string{collection}, components...), "/")
}

func (m *projectModel) toFile(projectPath string, size uint64) *pb.FileVersion {
	collection, path := names.SplitProjectPath([]byte(projectPath))
	return newFile(m.collectionIDs[collection], string(path), size)
}

func (m *projectModel) changeFile(t *rapid.T) {
	path, size := m.drawPath(t, 1), rapid.Uint64Range(0, 2).Draw(t, "size")
	if file := m.toFile(path, size); size == 0 {
		m.deleteFile(file.CollectionId, string(file.Path))
		delete(m.current, path)
	} else {
		m.publishFiles(file)
		m.current[path] = size
	}
}

func (m *projectModel) addItems(t *rapid.T) {
	paths := []string{m.drawPath(t, 0), m.drawPath(t, 0)}
	added := selectWithin(m.current, paths...)
	response, err := m.connectClients(alice).AddItems(m.ctx, m.newProjectRequest(m.project, paths...))
	if len(added) == 0 {
		requireCode(t, errcode.NotFound, err)
		return
	}
	require.NoError(t, err)
	require.EqualValues(t, len(added), response.FileCount)
	require.Equal(t, len(selectWithin(added, paths[0])) == 0 || len(selectWithin(added, paths[1])) == 0, len(response.Failures) == 1)
	maps.Copy(m.pinned, added)
}

func (m *projectModel) removeItems(t *rapid.T) {
	path := m.drawPath(t, 0)
	removed := selectWithin(m.pinned, path)
	response, err := m.connectClients(alice).RemoveItems(m.ctx, m.newProjectRequest(m.project, path))
	if len(removed) == 0 && errcode.Get(err) == errcode.NotFound {
		return
	}
	require.NoError(t, err)
	require.EqualValues(t, len(removed), response.FileCount)
	maps.DeleteFunc(m.pinned, func(path string, _ uint64) bool { return removed[path] != 0 })
}

func (m *projectModel) updateItems(t *rapid.T) {
	changedCount := 0
	for path, size := range m.pinned {
		if currentSize := m.current[path]; currentSize != 0 && currentSize != size {
			m.pinned[path], changedCount = currentSize, changedCount+1
		}
	}
	response, err := m.connectClients(alice).UpdateItems(m.ctx, m.newProjectRequest(m.project))
	require.NoError(t, err)
	require.EqualValues(t, changedCount, response.FileCount)
}

func (m *projectModel) pruneItems(t *rapid.T) {
	require.NoError(t, m.server.pruneShards(m.ctx, time.Now().Add(time.Hour)))
}

func (m *projectModel) describeListing(prefix string, recursive bool) []string {
	var listing []string
	pinned := selectWithin(m.pinned, prefix)
	for _, path := range slices.Sorted(maps.Keys(pinned)) {
		text := fmt.Sprintf("%s=%d", path, pinned[path])
		if m.current[path] != pinned[path] {
			text += " superseded"
		}
		if rest := strings.TrimPrefix(path[len(prefix):], "/"); !recursive && strings.Contains(rest, "/") {
			text = path[:len(path)-len(rest)+strings.Index(rest, "/")+1]
		}
		listing = append(listing, text)
	}
	return slices.Compact(listing)
}

func (m *projectModel) checkReads(t *rapid.T) {
	prefix, recursive := "", rapid.Bool().Draw(t, "recursive")
	if rapid.Bool().Draw(t, "hasPrefix") {
		prefix = m.drawPath(t, 0)
	}
	expected := m.describeListing(prefix, recursive)
	actual, err := m.listEntries(bob, &pb.ListRequest{Name: m.project, Path: []byte(prefix), Recursive: recursive})
	_, statErr := m.connectClients(bob).Stat(m.ctx, &pb.StatRequest{Name: m.project, Path: []byte(prefix)})
	require.Equal(t, expected, actual)
	require.Equal(t, len(expected) == 0 && prefix != "", errcode.Get(err) == errcode.NotFound)
	require.Equal(t, errcode.Get(err), errcode.Get(statErr))

	// Pages of one path each resume to the same listing.
	resolved, err := m.server.resolutions.resolveName(bob, m.project)
	require.NoError(t, err)
	actual = nil
	for paged, isFull := (&query{path: []byte(prefix), recursive: recursive, maxPathCount: 1}), true; isFull; {
		result, err := m.server.readPage(resolved, paged)
		require.NoError(t, err)
		for _, entry := range result.entries {
			actual = append(actual, describeEntry(entry))
		}
		paged.startAfter, isFull = result.resumeAfter, result.isFull
	}
	require.Equal(t, expected, actual)

	var files []*pb.FileVersion
	var isPinned []bool
	for range 6 {
		path, size := m.drawPath(t, 1), rapid.Uint64Range(1, 2).Draw(t, "size")
		files, isPinned = append(files, m.toFile(path, size)), append(isPinned, m.pinned[path] == size)
	}
	response, err := m.authorizeRead(bob, m.project, pb.ReadPurpose_READ_PURPOSE_KEYS, files)
	require.NoError(t, err)
	for i := range files {
		require.Equal(t, isPinned[i], response.RefusedFiles[uint32(i)] == nil, "%v", files[i])
	}
}

func countStoredItems(t require.TestingT, replica *consensus.Node) (itemCount int) {
	for shard := range uint32(2) {
		require.NoError(t, kv.ScanPrefix(replica.GetReader(raftgroup.GetIndexID(shard)), []byte{'i'}, func(_, _ []byte) error {
			itemCount++
			return nil
		}))
	}
	return itemCount
}

func TestProjectMatchesModel(t *testing.T) {
	f := newFixture(t)
	runCount := 0
	rapid.Check(t, func(t *rapid.T) {
		runCount++
		f.t = t
		m := &projectModel{fixture: f, project: fmt.Sprint("project", runCount), collectionIDs: map[string]uint64{}, current: map[string]uint64{}, pinned: map[string]uint64{}}
		for _, suffix := range []string{"", "-b"} {
			name := fmt.Sprint("data", runCount, suffix)
			m.collectionIDs[name] = f.registerCollection(name)
		}
		f.shareFiles(m.project)
		m.pruneItems(t)
		previousCount := countStoredItems(t, f.server.replica)
		operations := []func(*rapid.T){m.changeFile, m.addItems, m.changeFile, m.removeItems, m.updateItems, m.pruneItems}
		for step := range 16 {
			if step < 4 {
				m.changeFile(t)
				continue
			}
			operations[rapid.IntRange(0, len(operations)-1).Draw(t, "operation")](t)
			m.checkReads(t)
		}
		// A removal marks its items for pruning asynchronously.
		for deadline := time.Now().Add(time.Minute); countStoredItems(t, f.server.replica) != previousCount+len(m.pinned); {
			require.True(t, time.Now().Before(deadline), "invisible items were not pruned")
			m.pruneItems(t)
		}
	})
}
