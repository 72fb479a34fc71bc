package consensus

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
)

func TestRestoreAdaptsLaterGroupsUnderTheRestoredVersion(t *testing.T) {
	var activationCount int
	machine := func(_ kv.Writer, entry kv.LogEntry) ([]byte, error) {
		require.True(t, entry.IsActivation)
		activationCount++
		return nil, nil
	}
	config := Config{
		Site: "north", SiteID: 1, Directories: []string{t.TempDir()}, Logger: slog.New(slog.DiscardHandler),
		Machines:            []kv.ApplyFunc{machine, machine, machine},
		PlanRestoredVersion: func(kv.Reader) (uint32, []byte, error) { return version.V3, nil, nil },
	}
	var chunkCount uint32
	receive := func() (*pb.RaftSnapshotChunk, error) {
		chunkCount++
		header := &pb.RaftSnapshotHeader{Group: chunkCount / 2, State: &pb.RaftAppliedState{Index: 5}}
		return &pb.RaftSnapshotChunk{Header: header, IsLast: chunkCount%2 == 0}, nil
	}
	var versions []uint32
	require.NoError(t, Restore(config, 0, receive, func(_ raftgroup.ID, _ kv.Writer, entry kv.LogEntry, _ uint64) error {
		versions = append(versions, entry.Version)
		return nil
	}))
	require.Equal(t, []uint32{version.V1, version.V3, version.V3}, versions)
	require.Equal(t, len(config.Machines), activationCount)
}
