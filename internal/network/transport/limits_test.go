package transport

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestFullTableKeepsEachKindItsShare(t *testing.T) {
	const capacity = 4 * int(kindCount)
	rapid.Check(t, func(r *rapid.T) {
		table := &connectionTable{getCapacity: func() int { return capacity }}
		var connections []*trackedConnection
		for range rapid.IntRange(0, 200).Draw(r, "stepCount") {
			if len(connections) > 0 && rapid.IntRange(0, 9).Draw(r, "action") == 0 {
				table.removeConnection(rapid.SampledFrom(connections).Draw(r, "closed"))
				continue
			}
			ownerCounts, kindCounts, totalCount := map[owner]int{}, [kindCount]int{}, 0
			for _, connection := range connections {
				if connection.element != nil {
					ownerCounts[connection.owner]++
					kindCounts[connection.owner.kind]++
					totalCount++
				}
			}
			require.Equal(r, kindCounts, table.counts)
			victim := table.evictConnection()
			require.Equal(r, totalCount == capacity, victim != nil)
			for other, count := range ownerCounts {
				if victim != nil && other.kind == victim.owner.kind {
					require.GreaterOrEqual(r, kindCounts[other.kind], capacity/int(kindCount))
					require.LessOrEqual(r, count, ownerCounts[victim.owner])
				}
			}
			added := &trackedConnection{TCPConn: &net.TCPConn{}, table: table}
			kind := callerKind(rapid.IntRange(0, int(kindCount)-1).Draw(r, "kind"))
			table.insertConnection(added, owner{kind, rapid.SampledFrom([]string{"a", "b", "c"}).Draw(r, "name")})
			connections = append(connections, added)
		}
	})
}

func TestCallIsCountedUntilItsContextEnds(t *testing.T) {
	calls := newCallCounter(1)
	ctx, cancel := context.WithCancel(t.Context())
	err := calls.admitCall(ctx)
	require.NoError(t, err)
	err = calls.admitCall(t.Context())
	require.ErrorContains(t, err, "1 open calls")
	cancel()
	for err != nil {
		err = calls.admitCall(t.Context())
	}
}

func TestCodecRefusesTooManyElements(t *testing.T) {
	for count, isAccepted := range map[int]bool{maxElementCount: true, maxElementCount + 1: false} {
		encoded, err := proto.Marshal(&pb.ProjectRequest{Paths: make([]*pb.ProjectPath, count)})
		require.NoError(t, err)
		var decoded pb.ProjectRequest
		err = newCountingCodec().Unmarshal(mem.BufferSlice{mem.SliceBuffer(encoded[:9]), mem.SliceBuffer(encoded[9:])}, &decoded)
		require.Equal(t, isAccepted, err == nil, "%d elements: %v", count, err)
		require.Equal(t, isAccepted, len(decoded.Paths) == count)
	}
}

// FuzzCountElements checks that the count is at least the number of elements that decoding creates.
func FuzzCountElements(f *testing.F) {
	seed, err := proto.Marshal(&pb.ProjectRequest{Paths: []*pb.ProjectPath{{Collection: "a"}, {}}, Grant: &pb.Grant{}})
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded pb.ProjectRequest
		_ = proto.Unmarshal(data, &decoded)
		// The decoder appends an element before it finds that its encoding is malformed.
		require.GreaterOrEqual(t, countElements(data, decoded.ProtoReflect().Descriptor(), 0)+1, len(decoded.Paths))
	})
}
