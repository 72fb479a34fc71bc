//go:build linux

package scan

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

func TestPartlyInspectedRecordIsInspectedDespiteItsInodeEntry(t *testing.T) {
	f := newFixture(t, "data", "key")
	require.NoError(t, os.WriteFile(f.getPath("key"), []byte("FSST\x01\x00 seed"), 0o600))
	root, err := dataset.OpenRoot([]string{"/"}, f.root)
	require.NoError(t, err)
	defer root.Close()
	for _, path := range []string{"data", "key"} {
		record := &statcache.Record{Hash: content.Sum([]byte(path)), IsTrusted: true, IsPartlyInspected: true}
		record.Stat, err = root.GetStat(path)
		require.NoError(t, err)
		require.NoError(t, f.cache.ApplyChanges([]statcache.Change{{Path: path, Record: record}}, nil))
	}
	f.requireScan(Job{}, 0)
	require.NotContains(t, f.index, "key")
	record, err := f.cache.GetRecord("data")
	require.NoError(t, err)
	require.True(t, record.IsInspected)
}

func TestPartlyInspectedRecordKeepsItsHashWithACoarseCtime(t *testing.T) {
	stat := dataset.Stat{CtimeNanos: int64(time.Second)}
	for _, isPartlyInspected := range []bool{false, true} {
		record := &statcache.Record{Stat: stat, IsTrusted: true, IsPartlyInspected: isPartlyInspected}
		require.Equal(t, isPartlyInspected, (&scanner{}).needsOnlyInspection("data", record, stat))
	}
}
