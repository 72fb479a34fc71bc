package web

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

const roundTrip = 100 * time.Millisecond

func runWithRoundTrip(t *testing.T, content []byte, test func(*testing.T, *simtest.Federation)) {
	topology := sim.NewTopology(5)
	topology.RoundTripMS = new(float64(roundTrip.Milliseconds()))
	virtual.Run(t, topology, func(t *testing.T, federation *simtest.Federation) {
		shareFiles(t, federation, federation.WriteFiles(t, "data", map[string][]byte{"file": content}))
		time.Sleep(10 * time.Second)
		test(t, federation)
	})
}

// countReads returns the audit records of the reader's user, by action.
func countReads(t *testing.T, federation *simtest.Federation) map[string]int {
	counts := map[string]int{}
	for _, record := range simtest.DecodeLines[struct{ User, Action string }](t, federation.RunAsUser(t, ownerSite, "audit", "study", "--json")) {
		if record.User == sim.GetUser(readerSite) {
			counts[record.Action]++
		}
	}
	return counts
}

func newVirtualS3Client(t *testing.T, federation *simtest.Federation) *s3Client {
	client := newS3Client(t, federation, readerSite)
	client.http.Transport.(*http.Transport).DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
		return federation.Backend.Dial(ctx, address)
	}
	return client
}

func requireRoundTripCount(t *testing.T, label string, expectedCount float64, run func()) {
	start := time.Now()
	run()
	actualCount := float64(time.Since(start)) / float64(roundTrip)
	t.Logf("%s: %.2f round trips", label, actualCount)
	require.Less(t, actualCount, expectedCount+0.9, label)
}

func TestFetchConnectsWhileItLists(t *testing.T) {
	t.Parallel()
	content := simtest.GenerateBytes(1, 1<<20)
	runWithRoundTrip(t, content, func(t *testing.T, federation *simtest.Federation) {
		requireFetched := func(label string, expectedCount float64) (result sim.CommandResult) {
			directory := t.TempDir()
			requireRoundTripCount(t, label, expectedCount, func() { result = federation.RunAsUser(t, readerSite, "fetch", "study:", directory) })
			actual, err := os.ReadFile(filepath.Join(directory, "data", "file"))
			require.NoError(t, err)
			require.True(t, bytes.Equal(content, actual))
			return result
		}
		requireFetched("fetch from the origin", 5)
		require.Equal(t, map[string]int{"fetch": 1, "read-origin": 1}, countReads(t, federation))

		federation.RunAsUser(t, ownerSite, "protect", "data:")
		require.NoError(t, federation.KillTarget(t.Context(), ownerSite+"-agent"))
		time.Sleep(10 * time.Second)
		require.Contains(t, string(requireFetched("fetch without the agent", 7).Stderr), "Reading durable copies instead of origin")
		federation.RequireExit(t, 4, federation.GetUserProfile(readerSite), "fetch", "study:", t.TempDir(), "--source", "origin", "--timeout", "3s")
	})
}

func TestReadAfterAChangeComparesReplicasWithinItsRoundTrip(t *testing.T) {
	t.Parallel()
	runWithRoundTrip(t, []byte("content"), func(t *testing.T, federation *simtest.Federation) {
		for _, role := range []string{"manager", "reader", "manager"} {
			federation.RunAsUser(t, ownerSite, "grant", "study", sim.GetUser(readerSite), "--role", role)
			requireRoundTripCount(t, "grant --list", 1, func() {
				require.Contains(t, string(federation.RunAsUser(t, ownerSite, "grant", "study", "--list").Stdout), role)
			})
		}
	})
}

func TestEachReadIsLoggedWithinTheRoundTripOfItsAuthorization(t *testing.T) {
	t.Parallel()
	content := simtest.GenerateBytes(1, 64<<10)
	runWithRoundTrip(t, content, func(t *testing.T, federation *simtest.Federation) {
		requireRoundTrips := func(label string, expectedCount float64, read func() []byte, expected []byte) {
			requireRoundTripCount(t, label, expectedCount, func() { require.Equal(t, expected, read()) })
		}
		requireRoundTrips("cat", 4, func() []byte { return federation.RunAsUser(t, readerSite, "cat", "study:data/file").Stdout }, content)
		client := newVirtualS3Client(t, federation)
		time.Sleep(10 * time.Second)
		for index, expectedCount := range []float64{4, 3, 3} {
			requireRoundTrips(fmt.Sprint("S3 range ", index), expectedCount, func() []byte {
				return client.sendRequest(t, http.MethodGet, "/study/data/file", "Range", fmt.Sprintf("bytes=%d-99", index)).body
			}, content[index:100])
		}
		require.Equal(t, map[string]int{"fetch": 4, "read-origin": 4}, countReads(t, federation))
	})
}

func TestReadThatOnlyAStaleReplicaPermitsIsRefusedAndNotAudited(t *testing.T) {
	t.Parallel()
	runWithRoundTrip(t, []byte("content"), func(t *testing.T, federation *simtest.Federation) {
		require.NoError(t, federation.AddPartition(sim.Partition{Sites: []string{readerSite}}))
		federation.RunAsUser(t, ownerSite, "revoke", "study", sim.GetUser(readerSite))
		var healing sync.WaitGroup
		healing.Go(func() {
			time.Sleep(500 * time.Millisecond)
			assert.NoError(t, federation.HealPartitions())
		})
		outputDirectory := filepath.Join(t.TempDir(), "output")
		healing.Go(func() {
			fetched, err := federation.RunCommand(t.Context(), federation.GetUserProfile(readerSite), "fetch", "study:", outputDirectory)
			assert.Equal(t, 3, fetched.ExitCode, err)
		})
		result := federation.RequireExit(t, 3, federation.GetUserProfile(readerSite), "cat", "study:data/file")
		healing.Wait()
		require.NoDirExists(t, outputDirectory)
		require.Empty(t, result.Stdout)
		retractions, _ := filepath.Glob(filepath.Join(federation.Directory, "sites", readerSite, "*", "core", "audit-retractions", "*"))
		require.NotEmpty(t, retractions, "the replica was not stale")
		require.Empty(t, countReads(t, federation))

		require.NoError(t, federation.KillTarget(t.Context(), readerSite))
		require.NoError(t, federation.StartTarget(t.Context(), readerSite))
		time.Sleep(20 * time.Second)
		require.Empty(t, countReads(t, federation))
	})
}

func TestOpenRangeThatIsClosedEarlyMovesFewBlocks(t *testing.T) {
	t.Parallel()
	content := simtest.GenerateBytes(1, 32<<20)
	runWithRoundTrip(t, content, func(t *testing.T, federation *simtest.Federation) {
		client := newVirtualS3Client(t, federation)
		for _, header := range [][]string{{"Range", "bytes=0-"}, {"User-Agent", "htslib/1.16 libcurl/7.88.1"}} {
			initialSize := virtual.GetNetwork(federation).GetTraffic()[ownerSite].SentBytes
			response, err := client.http.Do(client.signRequest(t, http.MethodGet, "/study/data/file", header...))
			require.NoError(t, err)
			actual := make([]byte, 64<<10)
			_, err = io.ReadFull(response.Body, actual)
			require.NoError(t, errors.Join(err, response.Body.Close()))
			require.Equal(t, content[:len(actual)], actual)
			time.Sleep(2 * time.Second)
			require.Less(t, int(virtual.GetNetwork(federation).GetTraffic()[ownerSite].SentBytes-initialSize), 2<<20, header)
		}
		require.True(t, bytes.Equal(content[5:], client.sendRequest(t, http.MethodGet, "/study/data/file", "Range", "bytes=5-").body))
	})
}
