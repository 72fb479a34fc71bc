package protocol_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

// applierFixture applies commands one entry at a time, and records the entries that reach the machine.
type applierFixture struct {
	t          *testing.T
	applier    *protocol.Applier
	spaces     protocol.Spaces
	state      *pb.RaftAppliedState
	entries    []kv.LogEntry
	machineErr error
}

func newApplierFixture(t *testing.T) *applierFixture {
	f := &applierFixture{t: t, spaces: protocol.Spaces{Machine: kv.NewMemory(), Requests: kv.NewMemory()}}
	f.restartApplier()
	return f
}

func (f *applierFixture) restartApplier() {
	f.applier = protocol.NewApplier(func(_ kv.Writer, entry kv.LogEntry) ([]byte, error) {
		f.entries = append(f.entries, entry)
		return entry.Command, f.machineErr
	}, f.state)
}

func (f *applierFixture) tryCommand(command *pb.RaftCommand) (outcomes []*pb.RaftOutcome, err error) {
	data, err := proto.Marshal(command)
	require.NoError(f.t, err)
	f.state, outcomes, err = f.applier.Apply(f.spaces, []*raftpb.Entry{{Index: new(f.state.GetIndex() + 1), Data: data}})
	return outcomes, err
}

func (f *applierFixture) applyCommand(command *pb.RaftCommand) *pb.RaftResult {
	outcomes, err := f.tryCommand(command)
	require.NoError(f.t, err)
	return outcomes[0].GetResult()
}

func (f *applierFixture) applyRequest(requestID string, at time.Duration) *pb.RaftResult {
	return f.applyCommand(&pb.RaftCommand{Sequence: f.state.GetIndex() + 1, RequestId: []byte(requestID), TimeNs: int64(at)})
}

func TestCommandsHaveDistinctTimesAfterAClockStepsBack(t *testing.T) {
	for federationVersion, expected := range map[uint32][]int64{1: {50, 50, 50, 60}, 2: {50, 51, 52, 60}} {
		f := newApplierFixture(t)
		f.state = &pb.RaftAppliedState{FederationVersion: federationVersion}
		f.restartApplier()
		var actual []int64
		for index, at := range []time.Duration{50, 20, 30, 60} {
			f.applyRequest("", at)
			actual = append(actual, f.entries[index].TimeNanos)
		}
		require.Equal(t, expected, actual, "version %d", federationVersion)
	}
}

func TestSessionAppliesEachCommandOnceAndInOrder(t *testing.T) {
	f := newApplierFixture(t)
	first := &pb.RaftCommand{Boot: 5, Sequence: 1, OldestSequence: 1, TimeNs: 20, Body: []byte("first")}
	second := &pb.RaftCommand{Boot: 5, Sequence: 3, PreviousSequence: 1, OldestSequence: 1, TimeNs: 10, Body: protocol.Compress(nil, []byte("second")), Compressed: true}
	require.Nil(t, f.applyCommand(second))
	expected := f.applyCommand(first)
	require.Equal(t, "second", string(f.applyCommand(second).GetValue()))
	require.Equal(t, expected, f.applyCommand(first))

	f.restartApplier()
	require.Equal(t, errcode.Unavailable, errcode.Get(errcode.FromFailure(f.applyCommand(first).GetFailure())))
	require.NotNil(t, f.applyCommand(&pb.RaftCommand{Boot: 4, Sequence: 9}).GetFailure())
	require.Equal(t, []kv.LogEntry{
		{Index: 2, TimeNanos: 20, Version: 1, Command: []byte("first")},
		{Index: 3, TimeNanos: 20, Version: 1, Command: []byte("second")},
	}, f.entries)
}

func TestRequestRecordsExpire(t *testing.T) {
	f := newApplierFixture(t)
	for i := range 100 {
		f.applyRequest(fmt.Sprint("old", i), time.Second)
	}
	require.EqualValues(t, 1, f.applyRequest("old0", protocol.RequestRetention).GetIndex())
	for i := range 10 {
		f.applyRequest(fmt.Sprint("new", i), protocol.RequestRetention+time.Second)
	}
	keyCount := 0
	require.NoError(t, kv.ScanRange(f.spaces.Requests, nil, nil, func(_, _ []byte) error { keyCount++; return nil }))
	require.Equal(t, 2*10, keyCount)
}

func TestOnlyFinalRejectionsAreRecorded(t *testing.T) {
	f := newApplierFixture(t)
	f.machineErr = errcode.New(errcode.Unavailable, "not yet")
	f.applyRequest("request", 0)
	f.machineErr = errcode.New(errcode.Denied, "never")
	f.applyRequest("request", 0)
	f.machineErr = nil
	require.Equal(t, "never", f.applyRequest("request", 0).GetFailure().GetMessage())

	f.machineErr = errors.New("disk failure")
	_, err := f.tryCommand(&pb.RaftCommand{Sequence: 9})
	require.ErrorIs(t, err, f.machineErr)
}
