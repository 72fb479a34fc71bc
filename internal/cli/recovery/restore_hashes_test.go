package recovery

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// hashClient is a core whose running hash is the log index, from minIndex on.
type hashClient struct {
	pb.RaftClient
	minIndex uint64
}

func (c hashClient) GetHashes(_ context.Context, request *pb.RaftHashRequest, _ ...grpc.CallOption) (*pb.RaftHashResponse, error) {
	response := &pb.RaftHashResponse{}
	for _, index := range request.Indexes {
		if index < c.minIndex {
			index = 0
		}
		response.Hashes = append(response.Hashes, &pb.RaftHash{Index: index, Hash: index})
	}
	return response, nil
}

func TestLaterCoreThatDiffersAtTheIndexOfTheBackupSuppliesNoGroup(t *testing.T) {
	newSource := func(kind sourceKind, index, hash uint64) *source {
		state := &pb.RaftAppliedState{Index: index, Term: 2, RunningHash: hash}
		return &source{kind: kind, states: []*pb.RaftAppliedState{state, state}}
	}
	for _, test := range []struct {
		backupHash, minIndex uint64
		expectedKind         sourceKind
	}{{50, 1, runningReplica}, {7, 1, backupFile}, {7, 60, runningReplica}} {
		chosen := newSource(backupFile, 50, test.backupHash)
		reports := []*survivorReport{{sources: []*source{newSource(runningReplica, 90, 90)}, raftClient: hashClient{minIndex: test.minIndex}}}
		compareRunningHashes(t.Context(), reports, chosen)
		require.Equal(t, test.expectedKind, selectSources(chosen, listSources(reports))[0].kind, "%+v", test)
	}
}
