package archived

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/index"
)

const (
	typeFile   = pb.EntryType_ENTRY_TYPE_FILE
	typeEmpty  = pb.EntryType_ENTRY_TYPE_DIRECTORY
	typeParent = pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY
)

// tree has the types of some paths, with their ancestors. "a.txt" sorts between "a" and "a/b".
type tree map[string]pb.EntryType

func generateTree(random *rand.Rand, directory string, depth int, generated tree) tree {
	for _, name := range []string{"a", "a.txt", "b"} {
		child := path.Join(directory, name)
		switch choice := random.IntN(5); {
		case choice == 0:
			generated[child] = typeFile
		case choice == 1:
			generated[child] = typeEmpty
		case choice <= 3 && depth < 3:
			count := len(generated)
			if generateTree(random, child, depth+1, generated); len(generated) > count {
				generated[child] = typeParent
			}
		}
	}
	return generated
}

// newVersion marks the source of an entry in its mtime: 0 for the index, and otherwise the archived snapshot.
func newVersion(entryPath string, entryType pb.EntryType, source int) *pb.FileVersion {
	return &pb.FileVersion{Path: []byte(entryPath), Hash: bytes.Repeat([]byte{byte(1 + source)}, 32), Type: entryType, MtimeNs: int64(source)}
}

// mergeTrees is the reference: the index, then each archived leaf that fits, with the ancestors of those.
func mergeTrees(indexed tree, archives []tree, excludedName string) map[string]string {
	// getLast returns the last archive that has entryPath, or 0.
	getLast := func(entryPath string) (source int) {
		for i, archive := range archives {
			if _, found := archive[entryPath]; found {
				source = i + 1
			}
		}
		return source
	}
	merged := map[string]string{}
	for entryPath, entryType := range indexed {
		merged[entryPath] = fmt.Sprint(entryType, 0)
	}
	var leaves []string
	for _, archive := range archives {
		for leaf := range archive {
			_, isIndexed := indexed[leaf]
			isVisible := !isIndexed && archives[getLast(leaf)-1][leaf] != typeParent && !slices.Contains(strings.Split(leaf, "/"), excludedName)
			for ancestor := path.Dir(leaf); ancestor != "."; ancestor = path.Dir(ancestor) {
				ancestorType, isIndexed := indexed[ancestor]
				if !isIndexed {
					ancestorType = archives[getLast(ancestor)-1][ancestor]
				}
				isVisible = isVisible && ancestorType != typeFile
			}
			if isVisible {
				leaves, merged[leaf] = append(leaves, leaf), fmt.Sprint(archives[getLast(leaf)-1][leaf], getLast(leaf))
			}
		}
	}
	for _, leaf := range leaves {
		for ancestor := path.Dir(leaf); ancestor != "."; ancestor = path.Dir(ancestor) {
			if _, isIndexed := indexed[ancestor]; isIndexed {
				merged[ancestor] = fmt.Sprint(typeParent, 0)
			} else {
				merged[ancestor] = fmt.Sprint(typeParent, " archived")
			}
		}
	}
	return merged
}

func describeEntry(t *testing.T, cursor *Cursor) string {
	file, err := cursor.GetFile()
	require.NoError(t, err)
	require.Equal(t, index.AppendVersion(nil, file), cursor.GetValue())
	require.Equal(t, file.MtimeNs != 0, cursor.IsArchiveOnly())
	if cursor.IsParent() && file.MtimeNs != 0 {
		return fmt.Sprint(typeParent, " archived")
	}
	return fmt.Sprint(file.Type, file.MtimeNs)
}

// limitedReader returns iterators that stop at every limit.
type limitedReader struct{ kv.Reader }

type limitedIterator struct{ kv.Iterator }

func (r limitedReader) NewIterator(lower, upper []byte) (kv.Iterator, error) {
	iterator, err := r.Reader.NewIterator(lower, upper)
	return limitedIterator{iterator}, err
}

func (it limitedIterator) SeekGEWithLimit(key, limit []byte) (isValid, isAtLimit bool) {
	isValid = it.SeekGE(key) && bytes.Compare(it.Key(), limit) < 0
	return isValid, !isValid
}

func (it limitedIterator) NextWithLimit(limit []byte) (isValid, isAtLimit bool) {
	isValid = it.Next() && bytes.Compare(it.Key(), limit) < 0
	return isValid, !isValid
}

func TestCursorEqualsTheReference(t *testing.T) {
	for seed := range uint64(2000) {
		random, shard, durability := rand.New(rand.NewPCG(seed, 0)), kv.NewMemory(), kv.NewMemory()
		indexed, collection := generateTree(random, "", 1, tree{}), &pb.Collection{Id: 1, Root: []byte("/data")}
		for entryPath, entryType := range indexed {
			key := append(keyspace.EncodeKey('e', collection.Id), entryPath...)
			require.NoError(t, shard.Set(key, index.AppendVersion(nil, newVersion(entryPath, entryType, 0))))
		}
		archives := make([]tree, random.IntN(4))
		for i := range archives {
			archives[i] = generateTree(random, "", 1, tree{})
			for entryPath, entryType := range archives[i] {
				file := newVersion(entryPath, entryType, i+1)
				hash := file.Hash
				if entryType == typeParent {
					hash = make([]byte, 32)
				}
				key := keyspace.AppendVersion(keyspace.EncodeKey(keyspace.PrefixArchive), collection.Id, file.Path, hash)
				require.NoError(t, durability.Set(key, index.AppendVersion(keyspace.AppendNumbers(nil, uint64(i+1)), file)))
			}
		}
		excludedName := ""
		if random.IntN(4) == 0 {
			excludedName, collection.Excludes = "b", []string{"b"}
		}
		expected, actual := mergeTrees(indexed, archives, excludedName), map[string]string{}
		cursor, err := NewCursor([]kv.Reader{shard, limitedReader{shard}}[seed%2], durability, collection)
		require.NoError(t, err)
		for entryPath := range names.WalkSubtree(cursor, nil, nil) {
			entryPath = bytes.Clone(entryPath)
			if random.IntN(2) == 0 { // A join asks for its path again.
				hash, err := cursor.FindHash(entryPath)
				require.NoError(t, err)
				require.NotNil(t, hash)
			}
			actual[string(entryPath)] = describeEntry(t, cursor)
			file, _ := cursor.GetFile()
			file.MtimeNs = -1
			repeatedPath, _ := cursor.Seek(entryPath)
			require.Equal(t, []string{string(entryPath), actual[string(entryPath)]}, []string{string(repeatedPath), describeEntry(t, cursor)})
		}
		require.Equal(t, expected, actual, "seed %d: index %v, archives %v", seed, indexed, archives)

		probedPaths := slices.Sorted(maps.Keys(generateTree(random, "", 1, tree{})))
		random.Shuffle(len(probedPaths), func(i, j int) { probedPaths[i], probedPaths[j] = probedPaths[j], probedPaths[i] })
		for _, entryPath := range probedPaths {
			hash, err := cursor.FindHash([]byte(entryPath))
			require.NoError(t, err)
			if require.Equal(t, expected[entryPath] != "", hash != nil, "seed %d: %s", seed, entryPath); hash != nil {
				require.Equal(t, expected[entryPath], describeEntry(t, cursor), "seed %d: %s", seed, entryPath)
			}
		}
		expectedPaths := slices.Sorted(maps.Keys(expected))
		for i := 1; i < len(probedPaths); i++ {
			start, end := min(probedPaths[i-1], probedPaths[i]), max(probedPaths[i-1], probedPaths[i])
			actualPath, found := cursor.SeekBefore([]byte(start), []byte(end))
			if first, _ := slices.BinarySearch(expectedPaths, start); found || first < len(expectedPaths) && expectedPaths[first] < end {
				require.Equal(t, expectedPaths[first], string(actualPath), "seed %d: [%s, %s)", seed, start, end)
				require.Equal(t, expected[expectedPaths[first]], describeEntry(t, cursor), "seed %d: [%s, %s)", seed, start, end)
			}
		}
		require.NoError(t, cursor.Close())
	}
}
