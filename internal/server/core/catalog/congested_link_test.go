package catalog

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
)

func TestLookupDoesNotCrossTheLinkThatDelaysItsShard(t *testing.T) {
	t.Parallel()
	l := catalogtest.NewProxiedLearnerFixture(t)
	id := l.Voter.RegisterCollection("data")
	shard := l.Voter.PublishFiles(catalogtest.NewFile(id, "a", 1)).Group
	l.WaitUntilCurrent()
	l.Link.SetDelay(600 * time.Millisecond)
	require.Eventually(t, func() bool { return l.Core.Replica.GetLinkDelay(raftgroup.Access) > 400*time.Millisecond }, catalogtest.TestTimeout, 10*time.Millisecond)

	l.Link.BlockLargeWrites()
	files := []*pb.FileVersion{catalogtest.NewFile(id, "a", 2)}
	for range 4000 {
		files = append(files, catalogtest.NewFile(id, "b/"+rand.Text(), 1))
	}
	l.Voter.PublishFiles(files...)
	// The answer shows who gave it: only the leader has version 2.
	for deadline, actual := time.Now().Add(catalogtest.TestTimeout), ""; actual != "a=2"; time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "a shard that lags for longer than its link explains must prefer the leader")
		response, err := l.ConnectClients(catalogtest.Alice).Stat(l.Ctx, &pb.StatRequest{Name: "data", Path: []byte("a")})
		if err != nil {
			continue // On a starved machine, the learner may be without its leader.
		}
		actual = catalogtest.DescribeEntry(response.Entry)
		if lag := l.Core.Replica.GetLag(shard); actual == "a=2" && lag > 0 {
			require.Greater(t, lag, 2*time.Second, "the lookup was forwarded")
		}
	}
	require.True(t, l.Link.HasBlockedConnection())
}
