package view_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
)

func TestAvoidedLeaderStillGivesOwnWritesAndNoOlderAnswer(t *testing.T) {
	t.Parallel()
	l := catalogtest.NewLearnerFixture(t)
	id := l.Voter.RegisterCollection("data")
	shard := l.Voter.PublishFiles(catalogtest.NewFile(id, "a", 1)).Group
	l.WaitUntilCurrent()
	l.PauseGroups(t, shard)
	position := l.Voter.PublishFiles(catalogtest.NewFile(id, "a", 2))
	require.Eventually(t, func() bool { return l.Core.Replica.GetLag(shard) > time.Second }, catalogtest.TestTimeout, 10*time.Millisecond)
	require.False(t, l.Core.PrefersLeaderAfterTimeout(l.Ctx, shard))

	request := &pb.StatRequest{Name: "data", Path: []byte("a"), Consistency: &pb.Consistency{MinPositions: []*pb.Position{position}}}
	var response *pb.StatResponse
	require.Eventually(t, func() bool {
		l.Core.RecordLeaderTimeout(shard)
		var err error
		response, err = l.ConnectClients(catalogtest.Alice).Stat(l.Ctx, request)
		return err == nil // On a starved machine, the learner may be without its leader.
	}, catalogtest.TestTimeout, 10*time.Millisecond)
	require.Equal(t, "a=2", catalogtest.DescribeEntry(response.Entry))
	require.Eventually(t, func() bool { return l.Core.PrefersLeaderAfterTimeout(l.Ctx, shard) }, time.Minute, 10*time.Millisecond,
		"the local replica is older than the leader's reply")
}
