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
	for _, report := range f.server.disks.GetReports()[:3] {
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
