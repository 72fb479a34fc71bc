package backup

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestNewestBackupIsNotOfAnUndoneRestore(t *testing.T) {
	const restoreIndex = 1 << 40
	usage := vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30}
	a := archive{stateDirectories: []string{t.TempDir()}, getDiskUsage: func(string) (vfs.DiskUsage, error) { return usage, nil }}
	indexes := []uint64{50, restoreIndex}
	for _, index := range indexes {
		chunk := &pb.RaftSnapshotChunk{IsLast: true, Header: &pb.RaftSnapshotHeader{State: &pb.RaftAppliedState{Index: index}}}
		_, err := a.addFile(NewHeader(nil, "north"), func(send func(*pb.RaftSnapshotChunk) error) error {
			return errors.Join(send(chunk), send(chunk))
		})
		require.NoError(t, err)
	}
	for _, index := range indexes {
		require.Equal(t, index, FindNewestBackup(a.stateDirectories, &pb.SiteRegistry{Version: index}).States[0].Index)
	}
}

func TestNewestBackupIsNotOfAnotherFederation(t *testing.T) {
	usage := vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30}
	a := archive{stateDirectories: []string{t.TempDir()}, getDiskUsage: func(string) (vfs.DiskUsage, error) { return usage, nil }}
	own, foreign := &pb.SiteRegistry{FederationId: "own", Version: 50}, &pb.SiteRegistry{FederationId: "foreign", Version: 90}
	for _, registry := range []*pb.SiteRegistry{own, foreign} {
		chunk := &pb.RaftSnapshotChunk{IsLast: true, Header: &pb.RaftSnapshotHeader{State: &pb.RaftAppliedState{Index: registry.Version}}}
		_, err := a.addFile(NewHeader(registry, "north"), func(send func(*pb.RaftSnapshotChunk) error) error {
			return errors.Join(send(chunk), send(chunk))
		})
		require.NoError(t, err)
	}
	require.Equal(t, own.Version, FindNewestBackup(a.stateDirectories, own).States[0].Index)
}
