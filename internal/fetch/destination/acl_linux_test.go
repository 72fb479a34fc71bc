package destination

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// setNamedUserACL gives the owner, one named user and the mask userBits, the owning group groupBits, and others nothing.
func setNamedUserACL(t *testing.T, path string, userBits, groupBits uint16) {
	value := binary.LittleEndian.AppendUint32(nil, 2)
	for _, entry := range [][2]uint16{{0x01, userBits}, {0x02, userBits}, {0x04, groupBits}, {0x10, userBits}, {0x20, 0}} {
		value = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(value, entry[0]), entry[1])
		value = binary.LittleEndian.AppendUint32(value, uint32(os.Getuid()))
	}
	err := unix.Setxattr(path, "system.posix_acl_access", value, 0)
	if errors.Is(err, errors.ErrUnsupported) {
		t.Skip("the temporary directory has no ACLs")
	}
	require.NoError(t, err)
}

func TestExistingEntriesKeepTheirACLMask(t *testing.T) {
	for _, test := range []struct {
		overwrite                           bool
		groupBits                           uint16
		indexedBits                         uint32
		expectedDirectoryMode, expectedMode fs.FileMode
	}{
		{false, 0, 0, 0o770, 0o660},
		{true, 0, 0, 0o770, 0o660},
		{true, 4, 0o040, 0o770, 0o660},
		{true, 0, 0o004, 0o774, 0o664},
		// The owning group has more than the index gives it.
		{false, 4, 0, 0o700, 0o660},
		{true, 4, 0, 0o700, 0o600},
	} {
		directory, file := t.TempDir(), testEntry{path: "runs/result", mode: 0o600 | test.indexedBits, data: []byte("1,2")}
		require.NoError(t, os.Mkdir(filepath.Join(directory, "runs"), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, file.path), file.data, 0o600))
		setNamedUserACL(t, filepath.Join(directory, "runs"), 7, test.groupBits)
		setNamedUserACL(t, filepath.Join(directory, file.path), 6, test.groupBits)

		writtenCount, err := fetchEntries(t, directory, Options{Overwrite: test.overwrite}, newDirectoryEntry("runs", 0o700|test.indexedBits), file)
		require.NoError(t, err)
		require.Zero(t, writtenCount)
		for path, expected := range map[string]fs.FileMode{"runs": test.expectedDirectoryMode, file.path: test.expectedMode} {
			info, err := os.Stat(filepath.Join(directory, path))
			require.NoError(t, err)
			require.Equal(t, expected, info.Mode().Perm(), "%s of %+v", path, test)
		}
	}
}

func TestACLOfTheOutputDirectoryDoesNotRestrictItsEntries(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "runs"), 0o700))
	require.NoError(t, os.Chmod(filepath.Join(directory, "runs"), 0o770))
	setNamedUserACL(t, directory, 7, 0)
	_, err := fetchEntries(t, directory, Options{}, newDirectoryEntry("", 0o700), newDirectoryEntry("runs", 0o770))
	require.NoError(t, err)
	for _, path := range []string{".", "runs"} {
		info, err := os.Stat(filepath.Join(directory, path))
		require.NoError(t, err)
		require.Equal(t, fs.FileMode(0o770), info.Mode().Perm(), path)
	}
}

// requireModes compares the permissions of paths beneath directory.
func requireModes(t *testing.T, directory string, expectedModes map[string]fs.FileMode) {
	t.Helper()
	for path, expected := range expectedModes {
		info, err := os.Stat(filepath.Join(directory, path))
		require.NoError(t, err)
		require.Equal(t, expected, info.Mode().Perm(), path)
	}
}

func TestACLOfTheOutputDirectoryDoesNotExposeARestrictedRoot(t *testing.T) {
	source := mirrorOptions.MirroredSource
	for name, test := range map[string]struct {
		options       Options
		isEmpty       bool
		groupBits     uint16
		expectedModes map[string]fs.FileMode
	}{
		"empty directory":          {Options{}, true, 0, map[string]fs.FileMode{".": 0o700}},
		"repeated fetch":           {Options{}, false, 0, map[string]fs.FileMode{".": 0o770, "new": 0o600}},
		"repeated overwrite":       {Options{Overwrite: true}, false, 0, map[string]fs.FileMode{"earlier": 0o644, "new": 0o600}},
		"mirror":                   {Options{MirroredSource: source}, false, 0, map[string]fs.FileMode{"earlier": 0o600, "new": 0o600}},
		"mirror that a group uses": {Options{MirroredSource: source}, false, 5, map[string]fs.FileMode{"earlier": 0o600, "new": 0o600}},
		"overwritten mirror":       {Options{MirroredSource: source, Overwrite: true}, false, 0, map[string]fs.FileMode{".": 0o700}},
	} {
		t.Run(name, func(t *testing.T) {
			directory, earlier := t.TempDir(), testEntry{path: "earlier", mode: 0o644, data: []byte("1")}
			if !test.isEmpty {
				_, err := fetchEntries(t, directory, test.options, newDirectoryEntry("", 0o750), earlier)
				require.NoError(t, err)
			}
			setNamedUserACL(t, directory, 7, test.groupBits)
			_, err := fetchEntries(t, directory, test.options, newDirectoryEntry("", 0o700), earlier, testEntry{path: "new", mode: 0o640, data: []byte("2")})
			require.NoError(t, err)
			requireModes(t, directory, test.expectedModes)
		})
	}
}

// copyACLToDefault makes new entries of the directory at path inherit its ACL.
func copyACLToDefault(t *testing.T, path string) {
	value := make([]byte, 256)
	size, err := unix.Getxattr(path, "system.posix_acl_access", value)
	require.NoError(t, err)
	require.NoError(t, unix.Setxattr(path, "system.posix_acl_default", value[:size], 0))
}

func TestInheritedACLDoesNotExposeNewEntriesOfARestrictedDirectory(t *testing.T) {
	for name, test := range map[string]struct {
		options                             Options
		rootMode, parentMode                uint32
		hasDefaultACL                       bool
		expectedMode, expectedDirectoryMode fs.FileMode
	}{
		"restricted directory":    {Options{}, 0o750, 0o700, true, 0o600, 0o700},
		"overwrite":               {Options{Overwrite: true}, 0o750, 0o700, true, 0o600, 0o700},
		"restricted root":         {Options{}, 0o700, 0o750, true, 0o600, 0o700},
		"no restriction":          {Options{}, 0o750, 0o750, true, 0o644, 0o755},
		"ACL that is not default": {Options{}, 0o750, 0o700, false, 0o644, 0o755},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			require.NoError(t, os.MkdirAll(filepath.Join(directory, "a/b"), 0o700))
			for _, path := range []string{".", "a", "a/b"} {
				setNamedUserACL(t, filepath.Join(directory, path), 7, 0)
				if test.hasDefaultACL {
					copyACLToDefault(t, filepath.Join(directory, path))
				}
			}
			_, err := fetchEntries(t, directory, test.options, newDirectoryEntry("", test.rootMode), newDirectoryEntry("a", test.parentMode),
				newDirectoryEntry("a/b", 0o750), testEntry{path: "a/b/new", mode: 0o644, data: []byte("1")},
				newDirectoryEntry("a/c", 0o755), testEntry{path: "a/new", mode: 0o644, data: []byte("2")})
			require.NoError(t, err)
			requireModes(t, directory, map[string]fs.FileMode{"a/b/new": test.expectedMode, "a/c": test.expectedDirectoryMode, "a/new": test.expectedMode})
		})
	}
}
