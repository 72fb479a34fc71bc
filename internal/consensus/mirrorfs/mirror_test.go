package mirrorfs_test

import (
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/consensus/mirrorfs"
)

func makeRoots(t *testing.T) []string {
	return []string{filepath.Join(t.TempDir(), "raft"), filepath.Join(t.TempDir(), "raft")}
}

func makeOptions(roots, spares []string) mirrorfs.Options {
	return mirrorfs.Options{Base: vfs.Default, Roots: roots, Spares: spares, IsSpareUsable: func(string) bool { return true }, Logger: slog.New(slog.DiscardHandler)}
}

func openMirror(t *testing.T, roots []string, spares ...string) *mirrorfs.FS {
	mirror, err := mirrorfs.Open(makeOptions(roots, spares))
	require.NoError(t, err)
	return mirror
}

func writeFile(t *testing.T, fs vfs.FS, name, content string) vfs.File {
	file, err := fs.Create(name, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	appendContent(t, file, content)
	return file
}

func appendContent(t *testing.T, file vfs.File, content string) {
	_, err := file.Write([]byte(content))
	require.NoError(t, err)
	require.NoError(t, file.Sync())
}

func requireCopies(t *testing.T, roots []string, name, expected string) {
	t.Helper()
	for _, root := range roots {
		actual, err := os.ReadFile(filepath.Join(root, name))
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
	}
}

func TestOpenFilesContinueThroughAWipeAndARebuild(t *testing.T) {
	roots := makeRoots(t)
	mirror := openMirror(t, roots)
	log := writeFile(t, mirror, "1.log", "before")
	writeFile(t, mirror, "2.sst", "table")
	table, err := mirror.Open("2.sst")
	require.NoError(t, err)
	defer table.Close()

	require.NoError(t, os.Truncate(filepath.Join(roots[0], "2.sst"), 0))
	require.NoError(t, os.RemoveAll(roots[0]))
	content, err := io.ReadAll(table)
	require.NoError(t, err)
	require.Equal(t, "table", string(content))
	require.NoError(t, mirror.CheckMembers())
	require.Equal(t, 1, mirror.GetMemberCount())

	appendContent(t, log, " during")
	require.NoError(t, mirror.Check())
	require.Equal(t, 2, mirror.GetMemberCount())
	appendContent(t, log, " after")
	requireCopies(t, roots, "1.log", "before during after")
	requireCopies(t, roots, "2.sst", "table")
	require.NoError(t, mirror.Close())
}

func TestRestoredCopyOfOneDiskIsRecognizedAsStale(t *testing.T) {
	roots, backup := makeRoots(t), filepath.Join(t.TempDir(), "backup")
	mirror := openMirror(t, roots)
	log := writeFile(t, mirror, "1.log", "old")
	require.NoError(t, os.CopyFS(backup, os.DirFS(roots[0])))
	appendContent(t, log, " new")
	require.NoError(t, mirror.Close())

	require.NoError(t, os.RemoveAll(roots[0]))
	require.NoError(t, os.Rename(backup, roots[0]))
	require.NoError(t, openMirror(t, roots).Close())
	requireCopies(t, roots, "1.log", "old new")
}

func TestFullDiskIsNotReplacedByAStaleOne(t *testing.T) {
	roots := makeRoots(t)
	mirror := openMirror(t, roots)
	log := writeFile(t, mirror, "1.log", "old")
	disk := filepath.Dir(roots[1])
	require.NoError(t, os.Rename(disk, disk+".unplugged"))
	require.NoError(t, mirror.CheckMembers())
	appendContent(t, log, " new")
	require.NoError(t, mirror.Close())
	require.NoError(t, os.Rename(disk+".unplugged", disk))

	options := makeOptions(roots, nil)
	options.Base = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasPrefix(operation.Path, roots[0]) {
			return syscall.ENOSPC
		}
		return nil
	}))
	_, err := mirrorfs.Open(options)
	require.ErrorIs(t, err, syscall.ENOSPC)
	mirror = openMirror(t, roots)
	require.NoError(t, mirror.Check())
	requireCopies(t, roots, "1.log", "old new")
	require.NoError(t, mirror.Close())
}

func TestSpareStandsInUntilTheDiskReturns(t *testing.T) {
	t.Parallel()
	roots, spares := makeRoots(t), makeRoots(t)
	mirror := openMirror(t, roots, spares...)
	log := writeFile(t, mirror, "1.log", "before")
	require.NoError(t, os.RemoveAll(filepath.Dir(roots[0])))
	require.Eventually(t, func() bool { return mirror.Check() == nil && mirror.GetMemberCount() == 2 }, time.Minute, 100*time.Millisecond)
	appendContent(t, log, " on the spare")
	require.NoError(t, mirror.Close())

	require.NoError(t, os.RemoveAll(roots[1]))
	require.NoError(t, os.Mkdir(filepath.Dir(roots[0]), 0o700))
	mirror = openMirror(t, roots, spares...)
	require.False(t, mirror.IsStale())
	require.NoError(t, mirror.Check())
	require.Equal(t, 2, mirror.GetMemberCount())
	requireCopies(t, roots, "1.log", "before on the spare")
	require.NoFileExists(t, filepath.Join(spares[0], "1.log"))
	require.NoError(t, mirror.Close())
}

func TestMembersLeaveSparesThatAreTakenOutOfUse(t *testing.T) {
	t.Parallel()
	roots, removed, remaining := makeRoots(t), makeRoots(t), makeRoots(t)
	options, isRemoved := makeOptions(roots, slices.Concat(removed, remaining)), false
	options.IsSpareUsable = func(spare string) bool { return !isRemoved || slices.Contains(remaining, spare) }
	mirror, err := mirrorfs.Open(options)
	require.NoError(t, err)
	log := writeFile(t, mirror, "1.log", "before")
	for _, root := range roots {
		require.NoError(t, os.RemoveAll(filepath.Dir(root)))
		require.Eventually(t, func() bool { return mirror.Check() == nil && mirror.GetMemberCount() == 2 }, time.Minute, 100*time.Millisecond)
	}
	isRemoved = true
	for range removed {
		require.NoError(t, mirror.Check())
	}
	require.Equal(t, 2, mirror.GetMemberCount())
	appendContent(t, log, " and after")
	require.NoError(t, mirror.Close())
	requireCopies(t, remaining, "1.log", "before and after")
}

func TestSparesThatAreAddedAfterOpenReplaceFailedRoots(t *testing.T) {
	t.Parallel()
	roots, added := makeRoots(t), makeRoots(t)
	options := makeOptions(roots, nil)
	options.ListSpares = func() []string { return added }
	mirror, err := mirrorfs.Open(options)
	require.NoError(t, err)
	log := writeFile(t, mirror, "1.log", "before")
	for _, root := range roots {
		require.NoError(t, os.RemoveAll(filepath.Dir(root)))
		require.Eventually(t, func() bool { return mirror.Check() == nil && mirror.GetMemberCount() == 2 }, time.Minute, 100*time.Millisecond)
	}
	appendContent(t, log, " and after")
	require.NoError(t, mirror.Close())
	requireCopies(t, added, "1.log", "before and after")
}

func TestSparesRevealADroppedMemberThatReturnsAlone(t *testing.T) {
	roots, spares := makeRoots(t), makeRoots(t)
	mirror := openMirror(t, roots, spares...)
	disk := filepath.Dir(roots[0])
	require.NoError(t, os.Rename(disk, disk+".unplugged"))
	require.NoError(t, mirror.Check())
	require.NoError(t, mirror.Close())

	require.NoError(t, os.Rename(disk+".unplugged", disk))
	require.NoError(t, os.RemoveAll(roots[1]))
	mirror = openMirror(t, roots, spares...)
	require.True(t, mirror.IsStale())
	require.NoError(t, mirror.Close())
}

func TestErrorOnEveryDiskDropsNone(t *testing.T) {
	mirror := openMirror(t, makeRoots(t))
	_, err := mirror.Open("absent")
	require.ErrorIs(t, err, os.ErrNotExist)
	require.ErrorIs(t, mirror.Remove("absent"), os.ErrNotExist)
	require.Equal(t, 2, mirror.GetMemberCount())
	require.NoError(t, mirror.Close())
}

func TestLossOfEveryDiskIsAnError(t *testing.T) {
	roots := makeRoots(t)
	mirror := openMirror(t, roots)
	for _, root := range roots {
		require.NoError(t, os.Remove(filepath.Join(root, "MIRROR")))
	}
	require.ErrorContains(t, mirror.Check(), "the last metadata disk failed")
	require.NoError(t, mirror.Close())
}

func TestUnreadableOrNewerLabelIsRefused(t *testing.T) {
	newerLabel := fmt.Sprintf(`{"format_version":2,"checksum":%d}`, crc32.ChecksumIEEE([]byte("2 0 0")))
	for content, expected := range map[string]string{"{": "unreadable label", `{"format_version":2}`: "wrong checksum", newerLabel: "mirror format 2"} {
		roots := makeRoots(t)
		require.NoError(t, os.Mkdir(roots[1], 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(roots[1], "MIRROR"), []byte(content), 0o600))
		_, err := mirrorfs.Open(makeOptions(roots, nil))
		require.ErrorContains(t, err, expected)
	}
}

func TestCheckLeavesADiskOfAnotherOwnerUnchanged(t *testing.T) {
	roots, foreignRoots := makeRoots(t), makeRoots(t)[:1]
	require.NoError(t, openMirror(t, foreignRoots).Close())
	require.NoError(t, os.WriteFile(filepath.Join(foreignRoots[0], "1.log"), []byte("foreign"), 0o600))
	options, refusals := makeOptions(roots, nil), map[string]error{}
	options.CheckRoot = func(root string) error { return refusals[root] }
	mirror, err := mirrorfs.Open(options)
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(roots[1]))
	require.NoError(t, os.Rename(foreignRoots[0], roots[1]))
	refusals[roots[1]] = os.ErrPermission

	require.NoError(t, mirror.Check())

	require.Equal(t, 1, mirror.GetMemberCount())
	require.ErrorIs(t, mirror.ListFailures()[0], os.ErrPermission)
	require.NoError(t, mirror.Close())
	require.NoError(t, openMirror(t, roots[1:]).Close()) // It empties a root without a label.
	requireCopies(t, roots[1:], "1.log", "foreign")
}
