package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
)

// slowCatalog answers each change of items after 100 progress messages.
type slowCatalog struct {
	pb.CatalogClient
	messageInterval time.Duration
}

type slowStream struct {
	grpc.ClientStream
	ctx             context.Context
	messageInterval time.Duration
	workCount       uint64
}

type itemStream = grpc.ServerStreamingClient[pb.ProjectResponse]

func (s *slowStream) Recv() (*pb.ProjectResponse, error) {
	if s.workCount > 0 {
		if err := timing.Sleep(s.ctx, s.messageInterval); err != nil {
			return nil, err
		}
	}
	if s.workCount++; s.workCount <= 100 {
		return &pb.ProjectResponse{WorkCount: s.workCount, StallReason: "the agent is silent"}, nil
	}
	return &pb.ProjectResponse{Project: &pb.Project{}, FileCount: 7}, nil
}

func (c slowCatalog) GetName(context.Context, *pb.GetNameRequest, ...grpc.CallOption) (*pb.NameInfo, error) {
	return &pb.NameInfo{}, nil
}

func (c slowCatalog) StreamAddItems(
	ctx context.Context, _ *pb.ProjectRequest, _ ...grpc.CallOption,
) (itemStream, error) {
	return &slowStream{ctx: ctx, messageInterval: c.messageInterval}, nil
}

func (c slowCatalog) StreamRemoveItems(
	ctx context.Context, _ *pb.ProjectRequest, _ ...grpc.CallOption,
) (itemStream, error) {
	return c.StreamAddItems(ctx, nil)
}

func (c slowCatalog) StreamUpdateItems(
	ctx context.Context, _ *pb.ProjectRequest, _ ...grpc.CallOption,
) (itemStream, error) {
	return c.StreamAddItems(ctx, nil)
}

func TestTimeoutOfItemChangesBoundsOnlyTheTimeWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{options: Options{Timeout: time.Minute}, positions: newPositionStore("")}
		for _, changeItems := range []func() (uint64, error){
			func() (uint64, error) {
				return c.AddFiles(t.Context(), "study", []Target{{Name: "data"}}, ItemOptions{})
			},
			func() (uint64, error) { return c.RemoveFiles(t.Context(), "study", []string{"data"}, ItemOptions{}) },
			func() (uint64, error) {
				result, err := c.UpdateItems(t.Context(), "study", UpdateOptions{OwnedOnly: true}) // c has no registry.
				return result.FileCount, err
			},
		} {
			c.catalog = slowCatalog{messageInterval: 59 * time.Second}
			fileCount, err := changeItems()
			require.NoError(t, err)
			require.EqualValues(t, 7, fileCount)
			synctest.Wait()

			c.catalog = slowCatalog{messageInterval: 61 * time.Second}
			_, err = changeItems()
			require.Equal(t, errcode.Unavailable, errcode.Get(err))
			require.ErrorContains(t, err, "the agent is silent")
			synctest.Wait()
		}
	})
}
