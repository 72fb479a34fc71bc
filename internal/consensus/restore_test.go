package consensus

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus/raftstore"
)

// emptyRestorer sends empty groups of federation version 1.
type emptyRestorer struct {
	adaptGroup func(kv.Writer, kv.LogEntry, []SourceGroup)
}

func (emptyRestorer) SendGroup(group raftgroup.ID, send func(*pb.RaftSnapshotChunk) error) error {
	header := &pb.RaftSnapshotHeader{Group: group, State: &pb.RaftAppliedState{Index: 5 + uint64(group)}}
	return errors.Join(send(&pb.RaftSnapshotChunk{Header: header}), send(&pb.RaftSnapshotChunk{IsLast: true}))
}

func (emptyRestorer) EncodeActivation(kv.Reader) ([]byte, error) { return nil, nil }

func (r emptyRestorer) AdaptGroup(_ raftgroup.ID, tx kv.Writer, entry kv.LogEntry, sources []SourceGroup) error {
	r.adaptGroup(tx, entry, sources)
	return nil
}

func TestRestoreActivatesEachGroupBeforeItAdaptsIt(t *testing.T) {
	activationKey := []byte("activated")
	machine := func(tx kv.Writer, entry kv.LogEntry) ([]byte, error) {
		require.True(t, entry.IsActivation)
		return nil, tx.Set(activationKey, nil)
	}
	config := Config{
		Site: "north", SiteID: 1, Directories: []string{t.TempDir()}, Logger: slog.New(slog.DiscardHandler),
		Machines: []kv.ApplyFunc{machine, machine, machine},
	}
	var versions []uint32
	require.NoError(t, Restore(config, 0, emptyRestorer{func(tx kv.Writer, entry kv.LogEntry, sources []SourceGroup) {
		_, isActivated, err := tx.Get(activationKey)
		require.NoError(t, err)
		require.True(t, isActivated)
		require.EqualValues(t, 7, sources[2].Applied.Index)
		versions = append(versions, entry.Version)
	}}))
	require.Equal(t, slices.Repeat([]uint32{version.Supported}, len(config.Machines)), versions)
}

func TestInterruptedRestoreIsNoSourceAndCanBeRepeated(t *testing.T) {
	machine := func(kv.Writer, kv.LogEntry) ([]byte, error) { return nil, nil }
	config := Config{
		Site: "north", SiteID: 1, Directories: []string{t.TempDir()}, Logger: slog.New(slog.DiscardHandler),
		Machines: []kv.ApplyFunc{machine, machine, machine},
	}
	interruptRestore := func() {
		r := &restoration{Restorer: emptyRestorer{}, machines: config.Machines}
		require.ErrorIs(t, createStore(config, func(store *raftstore.Store, group raftgroup.ID, raftID uint64) error {
			r.store = store
			return errors.Join(r.installGroup(group, raftID), context.Canceled)
		}), context.Canceled)
	}
	readResetReplica := func() error {
		roots, err := Reset(config)
		require.NoError(t, err)
		reset := &ResetReplica{Root: roots[0], Machines: config.Machines}
		return reset.ReadGroup(raftgroup.Access, func(kv.Reader, *pb.RaftAppliedState) error { return nil })
	}
	interruptRestore()
	require.ErrorContains(t, readResetReplica(), "interrupted")

	interruptRestore()
	restorer := emptyRestorer{func(kv.Writer, kv.LogEntry, []SourceGroup) {}}
	require.NoError(t, Restore(config, 0, restorer))
	require.ErrorContains(t, Restore(config, 0, restorer), "already hold metadata")
	require.NoError(t, readResetReplica())
}
