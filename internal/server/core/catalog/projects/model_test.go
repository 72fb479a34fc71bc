package projects

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/server/core/catalog/listing"
)

// projectModel is the reference implementation of a project: maps from COLLECTION/PATH to size.
type projectModel struct {
	*catalogtest.Fixture
	project       string
	collectionIDs map[string]uint64
	current       map[string]uint64
	pinned        map[string]uint64
	// marks holds what was last done with a path.
	marks map[string]string
}

const markMirrored, markNamed, markRemoved = "mirrored", "named", "removed"

func selectWithin(files map[string]uint64, prefixes ...string) map[string]uint64 {
	selected := maps.Clone(files)
	maps.DeleteFunc(selected, func(path string, _ uint64) bool {
		return !slices.ContainsFunc(prefixes, func(prefix string) bool { return names.IsWithin([]byte(path), []byte(prefix)) })
	})
	return selected
}

// drawPath returns paths whose names sort on both sides of "/".
func (m *projectModel) drawPath(t *rapid.T, minDepth int) string {
	components := rapid.SliceOfN(rapid.SampledFrom([]string{"a", "a.", "a0"}), minDepth, 3).Draw(t, "components")
	collection := rapid.SampledFrom(slices.Sorted(maps.Keys(m.collectionIDs))).Draw(t, "collection")
	return strings.Join(append([]string{collection}, components...), "/")
}

func (m *projectModel) toFile(projectPath string, size uint64) *pb.FileVersion {
	collection, path := names.SplitProjectPath([]byte(projectPath))
	return catalogtest.NewFile(m.collectionIDs[collection], string(path), size)
}

func isBeneath(path, directory string) bool { return strings.HasPrefix(path, directory+"/") }

// deleteConflicts deletes the files above and beneath path, and returns their paths.
func deleteConflicts(files map[string]uint64, path string) (deleted []string) {
	for _, other := range slices.Sorted(maps.Keys(files)) {
		if isBeneath(other, path) || isBeneath(path, other) {
			delete(files, other)
			deleted = append(deleted, other)
		}
	}
	return deleted
}

func (m *projectModel) changeFile(t *rapid.T) {
	path, size := m.drawPath(t, 1), rapid.Uint64Range(0, 2).Draw(t, "size")
	deleted := deleteConflicts(m.current, path)
	if size == 0 {
		delete(m.current, path)
		deleted = append(deleted, path)
	} else {
		m.PublishFiles(m.toFile(path, size))
		m.current[path] = size
	}
	for _, deletedPath := range deleted {
		file := m.toFile(deletedPath, 0)
		m.DeleteFile(file.CollectionId, string(file.Path))
	}
}

// getMark returns the nearest mark at or above path.
func (m *projectModel) getMark(path string) (mark, root string) {
	for ancestor := range names.WalkAncestors([]byte(path)) {
		if mark := m.marks[string(ancestor)]; mark != "" {
			return mark, string(ancestor)
		}
	}
	return markNamed, ""
}

// isMirrored skips the marks of named files.
func (m *projectModel) isMirrored(path string) bool {
	mark, root := m.getMark(path)
	for mark == markNamed && root != "" {
		mark, root = m.getMark(filepath.Dir(root))
	}
	return mark == markMirrored
}

// setMark also deletes the additions beneath root, except those that a removal separates from an added root.
func (m *projectModel) setMark(root, mark string) {
	maps.DeleteFunc(m.marks, func(path, previous string) bool {
		isSeparated := false
		for other, otherMark := range m.marks {
			isSeparated = isSeparated || otherMark == markRemoved && isBeneath(other, root) && isBeneath(path, other)
		}
		return isBeneath(path, root) && previous != markRemoved && (mark == markRemoved || !isSeparated)
	})
	m.marks[root] = mark
}

// mirrorPaths makes the selected paths equal to the current ones.
func (m *projectModel) mirrorPaths(isSelected func(path string) bool) (fileCount int) {
	maps.DeleteFunc(m.pinned, func(path string, _ uint64) bool { return isSelected(path) })
	for path, size := range m.current {
		if isSelected(path) {
			deleteConflicts(m.pinned, path)
			m.pinned[path], fileCount = size, fileCount+1
		}
	}
	return fileCount
}

func (m *projectModel) addItems(t *rapid.T) {
	paths := []string{m.drawPath(t, 0), m.drawPath(t, 0)}
	response, err := m.ConnectClients(catalogtest.Alice).AddItems(m.Ctx, m.NewProjectRequest(m.project, paths...))
	paths = slices.Compact(slices.Sorted(slices.Values(paths)))
	matched := slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return len(selectWithin(m.current, path)) == 0 })
	if len(matched) == 0 {
		catalogtest.RequireCode(t, errcode.NotFound, err)
		return
	}
	require.NoError(t, err)
	require.Len(t, response.Failures, len(paths)-len(matched))
	for _, path := range matched {
		mark := markMirrored
		if m.current[path] != 0 {
			mark = markNamed
		}
		if previous, root := m.getMark(path); m.current[path] == 0 || previous != mark || root != path && m.isMirrored(path) {
			m.setMark(path, mark)
		}
	}
	for path, size := range selectWithin(m.pinned, matched...) {
		m.pinned[path] = cmp.Or(m.current[path], size)
	}
	fileCount := m.mirrorPaths(func(path string) bool {
		mark, root := m.getMark(path)
		isSelected := slices.ContainsFunc(matched, func(selected string) bool {
			return root == selected || mark == markMirrored && isBeneath(root, selected)
		})
		return isSelected || slices.Contains(matched, path) && m.current[path] != 0 ||
			// A path without files is emptied by its parent.
			len(paths) == 2 && isBeneath(paths[1], paths[0]) && len(selectWithin(m.current, paths[1])) == 0 &&
				names.IsWithin([]byte(path), []byte(paths[1]))
	})
	require.EqualValues(t, fileCount, response.FileCount)
}

func (m *projectModel) removeItems(t *rapid.T) {
	path := m.drawPath(t, 0)
	removed := selectWithin(m.pinned, path)
	response, err := m.ConnectClients(catalogtest.Alice).RemoveItems(m.Ctx, m.NewProjectRequest(m.project, path))
	if len(removed) == 0 && errcode.Get(err) == errcode.NotFound {
		return
	}
	require.NoError(t, err)
	require.EqualValues(t, len(removed), response.FileCount)
	maps.DeleteFunc(m.pinned, func(path string, _ uint64) bool { return removed[path] != 0 })
	m.setMark(path, markRemoved)
}

func (m *projectModel) updateItems(t *rapid.T) {
	previous := maps.Clone(m.pinned)
	for path := range m.pinned {
		m.pinned[path] = cmp.Or(m.current[path], m.pinned[path])
	}
	m.mirrorPaths(func(path string) bool {
		// A named file stays if it is gone, and otherwise follows its directory.
		mark, root := m.getMark(path)
		return m.isMirrored(path) && (mark != markNamed || root != path || m.current[path] != 0)
	})
	expected := &pb.ItemCounts{}
	for path, size := range m.pinned {
		if previous[path] == 0 {
			expected.AddedCount++
		} else if previous[path] != size {
			expected.ChangedCount++
		}
	}
	expected.RemovedCount = uint64(len(previous)-len(m.pinned)) + expected.AddedCount
	for _, isDryRun := range []bool{true, false} {
		message := m.NewProjectRequest(m.project)
		message.Mirroring = &pb.MirroringOptions{DryRun: isDryRun}
		response, err := m.ConnectClients(catalogtest.Alice).UpdateItems(m.Ctx, message)
		require.NoError(t, err)
		require.True(t, proto.Equal(expected, response.ItemCounts), "expected %v, actual %v", expected, response.ItemCounts)
	}
}

func (m *projectModel) pruneItems(t *rapid.T) {
	require.NoError(t, pruneShards(m.Ctx, m.Core, time.Now().Add(time.Hour)))
}

func (m *projectModel) describeListing(prefix string, recursive bool) []string {
	var listQuery []string
	pinned := selectWithin(m.pinned, prefix)
	for _, path := range slices.Sorted(maps.Keys(pinned)) {
		text := fmt.Sprintf("%s=%d", path, pinned[path])
		if m.current[path] != pinned[path] {
			text += " superseded"
		}
		if rest := strings.TrimPrefix(path[len(prefix):], "/"); !recursive && strings.Contains(rest, "/") {
			text = path[:len(path)-len(rest)+strings.Index(rest, "/")+1]
		}
		listQuery = append(listQuery, text)
	}
	return slices.Compact(listQuery)
}

func (m *projectModel) checkReads(t *rapid.T) {
	prefix, recursive := "", rapid.Bool().Draw(t, "recursive")
	if rapid.Bool().Draw(t, "hasPrefix") {
		prefix = m.drawPath(t, 0)
	}
	expected := m.describeListing(prefix, recursive)
	actual, err := m.ListEntries(catalogtest.Bob, &pb.ListRequest{Name: m.project, Path: []byte(prefix), Recursive: recursive})
	_, statErr := m.ConnectClients(catalogtest.Bob).Stat(m.Ctx, &pb.StatRequest{Name: m.project, Path: []byte(prefix)})
	require.Equal(t, expected, actual)
	require.Equal(t, len(expected) == 0 && prefix != "", errcode.Get(err) == errcode.NotFound)
	require.Equal(t, errcode.Get(err), errcode.Get(statErr))

	// Pages of one path each resume to the same listing.
	resolved, err := m.Core.Resolutions.ResolveName(catalogtest.Bob, m.project)
	require.NoError(t, err)
	actual = nil
	for paged, isFull := (&listing.Query{Path: []byte(prefix), Recursive: recursive, MaxPathCount: 1}), true; isFull; {
		result, err := listing.ReadPage(m.Core, resolved, paged)
		require.NoError(t, err)
		for _, entry := range result.Entries {
			actual = append(actual, catalogtest.DescribeEntry(entry))
		}
		paged.StartAfter, isFull = result.ResumeAfter, result.IsFull
	}
	require.Equal(t, expected, actual)

	var files []*pb.FileVersion
	var isPinned []bool
	for range 6 {
		path, size := m.drawPath(t, 1), rapid.Uint64Range(1, 2).Draw(t, "size")
		files, isPinned = append(files, m.toFile(path, size)), append(isPinned, m.pinned[path] == size)
	}
	response, err := m.AuthorizeRead(catalogtest.Bob, m.project, pb.ReadPurpose_READ_PURPOSE_KEYS, files)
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
	f := catalogtest.NewFixture(t)
	runCount := 0
	rapid.Check(t, func(t *rapid.T) {
		runCount++
		f.T = t
		m := &projectModel{Fixture: f, project: fmt.Sprint("project", runCount), collectionIDs: map[string]uint64{}, current: map[string]uint64{}, pinned: map[string]uint64{}}
		m.marks = map[string]string{}
		for _, suffix := range []string{"", "-b"} {
			name := fmt.Sprint("data", runCount, suffix)
			m.collectionIDs[name] = f.RegisterCollection(name)
		}
		f.ShareFiles(m.project)
		m.pruneItems(t)
		previousCount := countStoredItems(t, f.Core.Replica)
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
		for deadline := time.Now().Add(time.Minute); countStoredItems(t, f.Core.Replica) != previousCount+len(m.pinned); {
			require.True(t, time.Now().Before(deadline), "invisible items were not pruned")
			m.pruneItems(t)
		}
	})
}
