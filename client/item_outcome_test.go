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
)

var errOfflineAgent = errcode.New(errcode.Unavailable, "nothing was changed, because the agent is offline")

// offlineCatalog ends the first addition with firstError, or stalls if that is nil, and refuses the later ones.
type offlineCatalog struct {
	pb.CatalogClient
	firstError             error
	version, versionChange uint64
}

func (c *offlineCatalog) GetName(context.Context, *pb.GetNameRequest, ...grpc.CallOption) (*pb.NameInfo, error) {
	return &pb.NameInfo{Project: &pb.Project{Version: c.version}}, nil
}

func (c *offlineCatalog) StreamAddItems(
	ctx context.Context, _ *pb.ProjectRequest, options ...grpc.CallOption,
) (_ itemStream, err error) {
	c.version += c.versionChange
	err, c.firstError = c.firstError, errOfflineAgent
	if err == nil {
		return &stalledStream{ctx: ctx}, nil
	}
	for _, option := range options {
		option.(grpc.OnFinishCallOption).OnFinish(err)
	}
	return nil, err
}

type stalledStream struct {
	grpc.ClientStream
	ctx        context.Context
	hasReplied bool
}

func (s *stalledStream) Recv() (*pb.ProjectResponse, error) {
	if s.hasReplied {
		<-s.ctx.Done()
		return nil, s.ctx.Err()
	}
	s.hasReplied = true
	return &pb.ProjectResponse{StallReason: errOfflineAgent.Error()}, nil
}

func TestAdditionReportsNoChangeOnlyIfNoAttemptCanHaveCommitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const unknown = "the last attempt failed, because the agent is offline; an interrupted attempt may have"
		for catalog, expected := range map[*offlineCatalog]string{
			{firstError: errOfflineAgent}:                           unchangedText,
			{firstError: errcode.New(errcode.Unavailable, "reset")}: unknown,
			{}:                 unchangedText,
			{versionChange: 1}: unknown,
		} {
			c := &Client{options: Options{Timeout: time.Minute}, positions: newPositionStore(""), catalog: catalog}
			_, err := c.AddFiles(t.Context(), "study", []Target{{Name: "data"}}, ItemOptions{})
			require.Equal(t, errcode.Unavailable, errcode.Get(err))
			require.ErrorContains(t, err, expected)
		}
	})
}
