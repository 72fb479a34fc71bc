package catalog

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/network/readpositions"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

// trackedReader is one profile. Each call loads its positions anew, as a command does.
type trackedReader struct {
	*catalogtest.Fixture
	directory string
}

func (r trackedReader) connectToCore(target transport.Target) (pb.CatalogClient, *pb.Consistency) {
	connection, err := r.Federation.NewDialer(catalogtest.Alice).GetConnection(target, "")
	require.NoError(r.T, err)
	tracker, consistency := readpositions.NewTracker(r.directory), &pb.Consistency{}
	tracker.AddToRequest(consistency)
	return pb.NewCatalogClient(tracker.WrapConnection(connection)), consistency
}

func (r trackedReader) statPath(ctx context.Context, target transport.Target, path string) (string, error) {
	client, consistency := r.connectToCore(target)
	reply, err := client.Stat(ctx, &pb.StatRequest{Name: "data", Path: []byte(path), Consistency: consistency})
	if err != nil {
		return "", err
	}
	return catalogtest.DescribeEntry(reply.Entry), nil
}

func (r trackedReader) listPath(target transport.Target, path string) pb.Catalog_ListClient {
	client, consistency := r.connectToCore(target)
	pages, err := client.List(r.Ctx, &pb.ListRequest{Name: "data", Path: []byte(path), Consistency: consistency})
	require.NoError(r.T, err)
	return pages
}

func TestLookupIsNeverOlderThanAnEarlierOneOfItsProfile(t *testing.T) {
	l := catalogtest.NewLearnerFixture(t)
	id := l.Voter.RegisterCollection("data")
	l.Voter.PublishFiles(catalogtest.NewFile(id, "a", 1))
	l.WaitUntilCurrent()
	localReader := trackedReader{l.Fixture, t.TempDir()}
	require.Eventually(t, func() bool {
		entry, _ := localReader.statPath(l.Ctx, l.Target, "a")
		return entry == "a=1"
	}, catalogtest.TestTimeout, 10*time.Millisecond)
	l.WaitUntilCurrent()
	l.PauseGroups(t, raftgroup.GetIndexID(0), raftgroup.GetIndexID(1))
	l.Voter.PublishFiles(catalogtest.NewFile(id, "a", 2))

	readers := map[string]trackedReader{}
	for name, readNewState := range map[string]func(trackedReader) bool{
		"stat": func(r trackedReader) bool {
			entry, _ := r.statPath(l.Ctx, l.Voter.Target, "a")
			return entry == "a=2"
		},
		"forwarded stat": func(r trackedReader) bool {
			entry, _ := r.statPath(l.Ctx, l.Target, "a")
			return entry == "a=2"
		},
		"absent path": func(r trackedReader) bool {
			_, err := r.statPath(l.Ctx, l.Voter.Target, "absent")
			return errcode.Get(err) == errcode.NotFound
		},
		"first page": func(r trackedReader) bool {
			_, err := r.listPath(l.Voter.Target, "").Recv()
			return err == nil
		},
		"first page of a fetch": func(r trackedReader) bool {
			client, _ := r.connectToCore(l.Voter.Target)
			pages, err := client.ResolveFetch(l.Ctx, &pb.ResolveFetchRequest{Name: "data", Consistency: &pb.Consistency{Linearizable: true}})
			require.NoError(t, err)
			_, err = pages.Recv()
			return err == nil
		},
		"linearizable stat": func(r trackedReader) bool {
			client, _ := r.connectToCore(l.Voter.Target)
			_, err := client.Stat(l.Ctx, &pb.StatRequest{Name: "data", Path: []byte("a"), Consistency: &pb.Consistency{Linearizable: true}})
			return err == nil
		},
		"absent directory": func(r trackedReader) bool {
			return errcode.Get(view.ReceivePages(r.listPath(l.Voter.Target, "absent"), func(*pb.ListPage) error { return nil })) == errcode.NotFound
		},
	} {
		readers[name] = trackedReader{l.Fixture, t.TempDir()}
		require.Eventually(t, func() bool { return readNewState(readers[name]) }, catalogtest.TestTimeout, 10*time.Millisecond, name)
	}

	l.VoterCore.Stop()
	require.Eventually(t, func() bool {
		entry, _ := localReader.statPath(l.Ctx, l.Target, "a")
		return entry == "a=1"
	}, catalogtest.TestTimeout, 10*time.Millisecond, "a partitioned replica still answers a profile that has read nothing later")
	for name, reader := range readers {
		ctx, cancel := context.WithTimeout(l.Ctx, 500*time.Millisecond)
		entry, err := reader.statPath(ctx, l.Target, "a")
		cancel()
		require.Equal(t, errcode.Unavailable, errcode.Get(err), "after %s, the lookup gave %q", name, entry)
	}
}
