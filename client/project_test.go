package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// removingCatalog loses the reply to the first addition, and then reports a removal.
type removingCatalog struct {
	pb.CatalogClient
	requests []*pb.ProjectRequest
}

func (c *removingCatalog) GetName(context.Context, *pb.GetNameRequest, ...grpc.CallOption) (*pb.NameInfo, error) {
	return &pb.NameInfo{Project: &pb.Project{Version: 5}}, nil
}

func (c *removingCatalog) StreamAddItems(
	_ context.Context, request *pb.ProjectRequest, _ ...grpc.CallOption,
) (itemStream, error) {
	c.requests = append(c.requests, proto.CloneOf(request))
	if len(c.requests) == 1 {
		return nil, errcode.New(errcode.Unavailable, "the connection was reset")
	}
	return nil, errcode.New(errcode.Conflict, "a removal came after the read version")
}

func TestAdditionKeepsItsReadVersionAndRequestID(t *testing.T) {
	catalog := &removingCatalog{}
	c := &Client{options: Options{Timeout: time.Minute}, positions: newPositionStore(""), catalog: catalog}
	_, err := c.AddFiles(t.Context(), "study", []Target{{Name: "data"}}, ItemOptions{})
	require.Equal(t, errcode.Conflict, errcode.Get(err))
	require.Len(t, catalog.requests, 2)
	require.EqualValues(t, 5, catalog.requests[0].ReadVersion)
	require.True(t, proto.Equal(catalog.requests[0], catalog.requests[1]))
}
