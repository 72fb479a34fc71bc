package catalog

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

// newLargeChange returns version 2 of the file a, and enough other files to exceed transporttest.BlockedReadSize.
func newLargeChange(collectionID uint64) []*pb.FileVersion {
	files := []*pb.FileVersion{catalogtest.NewFile(collectionID, "a", 2)}
	for range 4000 {
		files = append(files, catalogtest.NewFile(collectionID, "b/"+rand.Text(), 1))
	}
	return files
}

func TestLookupDoesNotCrossTheLinkThatDelaysItsShard(t *testing.T) {
	t.Parallel()
	l := catalogtest.NewProxiedLearnerFixture(t)
	id := l.Voter.RegisterCollection("data")
	shard := l.Voter.PublishFiles(catalogtest.NewFile(id, "a", 1)).Group
	l.WaitUntilCurrent()
	l.Link.SetDelay(600 * time.Millisecond)
	require.Eventually(t, func() bool { return l.Core.Replica.GetLinkDelay(raftgroup.Access) > 400*time.Millisecond }, catalogtest.TestTimeout, 10*time.Millisecond)

	l.Link.BlockLargeWrites()
	l.Voter.PublishFiles(newLargeChange(id)...)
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

func TestLookupsStayLocalAfterACongestedLinkHasCarriedNone(t *testing.T) {
	t.Parallel()
	l := catalogtest.NewProxiedLearnerFixture(t)
	id := l.Voter.RegisterCollection("data")
	shard := l.Voter.PublishFiles(catalogtest.NewFile(id, "a", 1)).Group
	l.WaitUntilCurrent()
	request := &pb.StatRequest{Name: "data", Path: []byte("a")}
	connection, err := l.Federation.NewDialer(catalogtest.Alice).DialLookups(l.Ctx, l.Target)
	require.NoError(t, err)
	// A lookup connection refuses what the core would forward.
	isAnsweredLocally := func() bool {
		encoded, err := transport.AppendMessage(nil, request)
		require.NoError(t, err)
		_, err = connection.Write(encoded)
		require.NoError(t, err)
		reply := &pb.StatReply{}
		require.NoError(t, connection.ReadMessage(reply))
		return reply.Failure == nil
	}
	l.ReverseLink.SetDelay(1600 * time.Millisecond)
	require.Eventually(t, func() bool { return l.Core.Replica.GetLinkDelay(shard) > time.Second }, catalogtest.TestTimeout, 10*time.Millisecond)
	l.Link.BlockLargeWrites()
	l.Voter.PublishFiles(newLargeChange(id)...)
	for isAnsweredLocally() {
		time.Sleep(10 * time.Millisecond)
	}
	// One call suffices, unless a pause of the process has made the leader silent, so that it was not forwarded.
	for range 3 {
		_, err = l.ConnectClients(catalogtest.Alice).Stat(l.Ctx, request)
		if err == nil && isAnsweredLocally() {
			return
		}
	}
	if l.Core.Replica.GetStaleness(shard) > view.MaxStaleness {
		t.Skip("the machine is so slow that the shard became too stale for any local answer")
	}
	require.Fail(t, "lookups are still forwarded after three have timed out", "last error: %v", err)
}
