package names

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

func TestValidateName(t *testing.T) {
	for _, name := range []string{"abc", "run-2026.v1", "a--b", "1.2.3.400", strings.Repeat("a", MaxNameSize)} {
		require.NoError(t, ValidateName(name), name)
	}
	for _, name := range []string{"", "ab", "Abc", "a_b", "-ab", "ab.", "a..b", "a.-b", "a-.b", "a/b", "a:b", "10.0.0.1", "ab\xff", strings.Repeat("a", MaxNameSize+1)} {
		require.Equal(t, errcode.Invalid, errcode.Get(ValidateName(name)), "%q", name)
	}
}

func TestValidatePath(t *testing.T) {
	for _, path := range []string{"a", "a/b", "...", "\xff\n/ :", strings.Repeat("a", MaxPathSize)} {
		require.NoError(t, ValidatePath([]byte(path)), "%q", path)
	}
	for _, path := range []string{"", "/a", "a/", "a//b", ".", "a/../b", "a\x00b", strings.Repeat("a", MaxPathSize+1)} {
		require.Equal(t, errcode.Invalid, errcode.Get(ValidatePath([]byte(path))), "%q", path)
	}
}

func TestParseTarget(t *testing.T) {
	for target, expectedPath := range map[string]string{"data:": "", "data:/": "", "data:./a//b/": "a/b", "data:a:b": "a:b"} {
		name, path, err := ParseTarget(target)
		require.NoError(t, err)
		require.Equal(t, "data", name)
		require.Equal(t, expectedPath, string(path))
	}
	for _, target := range []string{"data", ":a", "data:a/../b"} {
		_, _, err := ParseTarget(target)
		require.Equal(t, errcode.Invalid, errcode.Get(err), target)
	}
}

func FuzzParseTarget(f *testing.F) {
	f.Add("data:./a//b/")
	f.Fuzz(func(t *testing.T, target string) {
		name, path, err := ParseTarget(target)
		if err != nil {
			return
		}
		require.NoError(t, ValidatePrefix(path))
		actualName, actualPath := SplitProjectPath(JoinProjectPath(name, path))
		require.Equal(t, name, actualName)
		require.Equal(t, string(path), string(actualPath))
	})
}

type sortedPaths [][]byte

func (s sortedPaths) Seek(target []byte) ([]byte, bool) {
	if i, _ := slices.BinarySearchFunc(s, target, bytes.Compare); i < len(s) {
		return s[i], true
	}
	return nil, false
}

func TestWalksMatchIsWithin(t *testing.T) {
	// The bytes "." and "0" are the neighbors of "/".
	paths := rapid.StringMatching(`a[.0\x01]?(/a[.0]?){0,2}`)
	rapid.Check(t, func(t *rapid.T) {
		var set sortedPaths
		for _, path := range rapid.SliceOfDistinct(paths, rapid.ID).Draw(t, "set") {
			set = append(set, []byte(path))
		}
		slices.SortFunc(set, bytes.Compare)
		prefix := []byte(rapid.OneOf(paths, rapid.Just("")).Draw(t, "prefix"))
		start := []byte(rapid.OneOf(paths, rapid.Just("")).Draw(t, "start"))
		var expected [][]byte
		for _, path := range set {
			isAncestor := slices.ContainsFunc(slices.Collect(WalkAncestors(path)), func(ancestor []byte) bool { return bytes.Equal(ancestor, prefix) })
			require.Equal(t, isAncestor, IsWithin(path, prefix))
			if isAncestor && bytes.Compare(path, start) >= 0 {
				expected = append(expected, path)
			}
		}
		require.Equal(t, expected, slices.Collect(WalkSubtree(set, prefix, start)))
	})
}
