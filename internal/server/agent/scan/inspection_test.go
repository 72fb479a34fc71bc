//go:build linux

package scan

import (
	"archive/tar"
	"bytes"
	"errors"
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

func TestArchiveWithALateCredentialLosesItsRecordAndItsTree(t *testing.T) {
	f := newFixture(t, "home.tar")
	var packed bytes.Buffer
	archive := tar.NewWriter(&packed)
	for _, member := range [][]byte{make([]byte, content.BlockSize), []byte("FSST\x01\x00 seed")} {
		require.NoError(t, archive.WriteHeader(&tar.Header{Name: "member", Size: int64(len(member))}))
		_, err := archive.Write(member)
		require.NoError(t, errors.Join(err, archive.Flush()))
	}
	require.NoError(t, os.WriteFile(f.getPath("home.tar"), packed.Bytes(), 0o600))
	root, err := dataset.OpenRoot([]string{"/"}, f.root)
	require.NoError(t, err)
	defer root.Close()
	record := &statcache.Record{Hash: content.Sum(packed.Bytes()), IsTrusted: true, IsPartlyInspected: true}
	record.Stat, err = root.GetStat("home.tar")
	require.NoError(t, err)
	require.NoError(t, f.cache.ApplyChanges([]statcache.Change{{Path: "home.tar", Record: record}}, nil))
	require.NoError(t, f.cache.StorePage("home.tar", content.PageID{}, []byte("page")))

	f.requireScan(Job{}, 0)
	record, err = f.cache.GetRecord("home.tar")
	require.NoError(t, err)
	require.Nil(t, record)
	page, err := f.cache.LoadPage("home.tar", content.PageID{})
	require.NoError(t, err)
	require.Nil(t, page, "a pinned version would be served without a search")
}
