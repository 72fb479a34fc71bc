//go:build linux

package scan

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

func TestFileThatWasUnlinkedWhileOpenIsNotIndexed(t *testing.T) {
	ordinaryNames := []string{".fedstore-notes.partial", ".fuse_hidden", ".nfs", ".nfs.conf", ".nfs_notes", "a.nfs0000", "nfs00000001"}
	f := newFixture(t, ordinaryNames...)
	for _, name := range []string{
		".nfs000000000209a1b400000001", ".nfs.20051025.00a7", ".nfsB7C1", ".fuse_hidden0000000300000001",
		".__afs3A", ".__smb005B", ".smbdeleteAAA1f4f4.4",
		".fedstore-0123456789abcdef-0123456789abcdef.partial", ".fedstore-0123456789abcdef01234567.lock", ".fedstore-mirror/records",
	} {
		f.writeFile(name, 1, 1)
		f.writeFile("indexed/"+name, 1, 1)
		f.index["indexed/"+name] = "by an earlier release"
		require.NoError(t, f.cache.ApplyChanges([]statcache.Change{{Path: "indexed/" + name, Record: &statcache.Record{}}}, nil))
	}
	require.NoError(t, f.runScan(Job{}))
	require.ElementsMatch(t, append(ordinaryNames, "indexed"), slices.Collect(maps.Keys(f.index)))
}

func TestFileThatMayBeUnlinkedOnSMB1FailsByName(t *testing.T) {
	f := newFixture(t, "kept")
	for _, name := range []string{"cifs1f", "cifs2024", "cifs", "cifs01", "cifs12345", "cifsA", "cifs3/a"} {
		f.writeFile(name, 1, 1)
	}
	isOnSMB1 = func(*dataset.Directory) bool { return true }
	err := f.runScan(Job{})
	isOnSMB1 = (*dataset.Directory).IsSMB1
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"cifs1f", "cifs2024"}, f.failures)
	require.NotContains(t, f.index, "cifs1f")
	require.NotContains(t, f.index, "cifs2024")
	require.Subset(t, slices.Collect(maps.Keys(f.index)), []string{"cifs", "cifs01", "cifs12345", "cifsA", "cifs3/a"})

	require.NoError(t, f.runScan(Job{}))
	require.Contains(t, f.index, "cifs2024", "on other file systems the name is ordinary")
}
