//go:build linux

package scan

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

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
