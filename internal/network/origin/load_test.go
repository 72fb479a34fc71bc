package origin

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestSiteCountCoversRunningLargeRequests(t *testing.T) {
	newRequest := func(size uint64, acceptsSiteCount bool) *pb.ReadOriginRequest {
		return &pb.ReadOriginRequest{Runs: []*pb.BlockRun{selectAllBlocks(&pb.FileVersion{Size: size})}, AcceptsSiteCount: acceptsSiteCount}
	}
	var load Load
	getSiteCount := func(acceptsSiteCount bool) int {
		var response bytes.Buffer
		require.NoError(t, load.WriteSiteCount(&response, newRequest(1, acceptsSiteCount)))
		response.WriteByte(formatVersion)
		siteCount, rest, err := ReadSiteCount(&response)
		require.NoError(t, err)
		remaining, err := io.ReadAll(rest)
		require.NoError(t, err)
		require.Equal(t, []byte{formatVersion}, remaining)
		return siteCount
	}
	large := newRequest(minLoadSize, false)
	endFirst, endSecond := load.AddRequest("a", large), load.AddRequest("a", large)
	defer load.AddRequest("b", large)()
	defer load.AddRequest("c", large)()
	defer load.AddRequest("d", newRequest(minLoadSize-1, false))()
	require.Equal(t, 3, getSiteCount(true))
	require.Equal(t, 1, getSiteCount(false), "an earlier release cannot parse the count")
	endFirst()
	require.Equal(t, 3, getSiteCount(true))
	endSecond()
	require.Equal(t, 2, getSiteCount(true))
}
