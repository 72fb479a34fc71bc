package store

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/transport"
)

func TestDiskCheckOmitsADiskThatHasJustFailed(t *testing.T) {
	f := newFixture(t)
	stripe, _ := f.reserveStripe(1000)
	request, expected := &pb.CheckDisksRequest{}, map[uint64]uint64{}
	for _, report := range f.server.disks.getReports()[:3] {
		request.DiskIds, expected[report.Id] = append(request.DiskIds, report.Id), report.AttachmentId
	}
	checkDisks := func(dialer *transport.Dialer) (*pb.CheckDisksResponse, error) {
		connection, err := dialer.GetConnection(transport.GetStoreTarget(stripe.Groups[0]), "")
		require.NoError(t, err)
		return pb.NewDiskChecksClient(connection).CheckDisks(t.Context(), request)
	}
	_, err := checkDisks(f.dialer)
	require.Equal(t, errcode.Denied, errcode.Get(errcode.FromRPC(err)))

	core := f.federation.NewDialer(principal.Principal{Site: testSite, Role: principal.RoleCore, Name: "core"})
	for index, diskID := range request.DiskIds {
		response, err := checkDisks(core)
		require.NoError(t, err)
		require.Equal(t, expected, response.AttachmentIds)
		require.NoError(t, os.Rename(f.diskPaths[index], f.diskPaths[index]+"-detached"))
		delete(expected, diskID)
	}
}

func TestDiskCheckDoesNotWaitForASlowDisk(t *testing.T) {
	disks := &diskSet{disks: []*disk{{id: 1}, {id: 2, latency: latencyMonitor{isSlow: true}}}}
	var finishedIDs []uint64
	for diskID, finished := range disks.requestProbes([]uint64{1, 2}) {
		select {
		case <-finished:
			finishedIDs = append(finishedIDs, diskID)
		default:
		}
	}
	require.Equal(t, []uint64{2}, finishedIDs)
}
