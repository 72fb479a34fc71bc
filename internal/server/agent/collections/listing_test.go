package collections

import (
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// restartingCatalog fails after the first page of its first listing. Later listings are empty.
type restartingCatalog struct {
	pb.CatalogClient
	grpc.ClientStream
	requests     []*pb.ListRequest
	receiveCount int
}

func (c *restartingCatalog) List(
	_ context.Context, request *pb.ListRequest, _ ...grpc.CallOption,
) (pb.Catalog_ListClient, error) {
	c.requests = append(c.requests, request)
	return c, nil
}

func (c *restartingCatalog) Recv() (*pb.ListPage, error) {
	c.receiveCount++
	switch c.receiveCount {
	case 1:
		entries := []*pb.Entry{{Path: []byte("data/a")}}
		return &pb.ListPage{Entries: entries, Version: &pb.ListingVersion{ItemVersion: 7}}, nil
	case 2:
		return nil, errcode.New(errcode.Unavailable, "the core restarted")
	default:
		return nil, io.EOF
	}
}

func TestResumedListingKeepsItsProjectVersion(t *testing.T) {
	catalog := &restartingCatalog{}
	for _, err := range (&Registry{BulkCatalog: catalog}).ListEntries(t.Context(), &pb.ListRequest{Name: "study"}) {
		require.NoError(t, err)
	}
	require.Len(t, catalog.requests, 2)
	require.Equal(t, "data/a", string(catalog.requests[1].StartAfter))
	require.EqualValues(t, 7, catalog.requests[1].GetVersion().GetItemVersion())
}
