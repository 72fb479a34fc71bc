package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
)

// restartingMaintenance makes two attempts at a release, as a core does when a protect overtakes the first.
type restartingMaintenance struct {
	pb.UnimplementedStorageMaintenanceServer
}

func (restartingMaintenance) UpdateCopies(_ *pb.UpdateCopiesRequest, stream pb.StorageMaintenance_UpdateCopiesServer) error {
	failure := &pb.FileFailure{Path: []byte("held"), Failure: errcode.ToFailure(errcode.New(errcode.Denied, "it is held"))}
	progress := &pb.UpdateCopiesProgress{IsFirst: true, Failures: []*pb.FileFailure{failure}, Position: &pb.Position{}}
	if err := stream.Send(progress); err != nil {
		return err
	}
	return stream.Send(progress)
}

func TestRestartedUnprotectNamesAFailureOnce(t *testing.T) {
	federation := transporttest.NewFederation(t, "site")
	core := federation.NewServer(principal.Principal{Site: "site", Role: principal.RoleCore, Name: "core"})
	pb.RegisterStorageMaintenanceServer(core.Runtime.Server, restartingMaintenance{})
	core.Start()
	c := &Client{
		options: Options{Timeout: time.Minute}, positions: newPositionStore(""),
		profile: federation.NewProfile(principal.Principal{Site: "site", Role: principal.RoleUser, Name: "alice"}),
	}
	var paths []string
	options := UnprotectOptions{ReportFailure: func(failure FileFailure) { paths = append(paths, failure.Path) }}
	result, err := c.Unprotect(t.Context(), Target{Name: "data"}, options)
	require.Equal(t, KindDenied, GetErrorKind(err))
	require.EqualValues(t, 1, result.FailedCount)
	require.Equal(t, []string{"held"}, paths)
}
