package client

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// sendOperands returns the number of paths in each request. The second reply has a failure with failureCode.
func sendOperands(t *testing.T, pathCount, pathSize int, failureCode errcode.Code) (pathCounts []int, _ error) {
	c := &Client{options: Options{Timeout: time.Minute}, positions: newPositionStore(t.TempDir())}
	call := func(_ context.Context, request *pb.ProjectRequest, _ ...grpc.CallOption) (*pb.ProjectResponse, error) {
		reply := &pb.ProjectResponse{}
		pathCounts = append(pathCounts, len(request.Paths))
		if len(pathCounts) == 2 {
			reply.Failures = []*pb.FileFailure{{Failure: errcode.ToFailure(errcode.New(failureCode, "the reason"))}}
		}
		return reply, nil
	}
	paths := slices.Repeat([]*pb.ProjectPath{{Collection: "data", Path: make([]byte, pathSize)}}, pathCount)
	_, err := c.newItemChange("study", ItemOptions{}).sendPaths(t.Context(), call, paths)
	return pathCounts, err
}

func TestOperandsAreSplitOnlyByCount(t *testing.T) {
	pathCounts, err := sendOperands(t, maxRequestPathCount, 700, errcode.Other)
	require.NoError(t, err)
	require.Equal(t, []int{maxRequestPathCount}, pathCounts)

	pathCounts, err = sendOperands(t, maxRequestPathCount, 800, errcode.Other)
	require.Equal(t, errcode.Invalid, errcode.Get(err))
	require.Empty(t, pathCounts)
}

func TestRefusalEndsAListOfOperands(t *testing.T) {
	pathCounts, err := sendOperands(t, 3*maxRequestPathCount, 1, errcode.Other)
	require.ErrorContains(t, err, "the first 8192 of 24576 operands have taken effect")
	require.Len(t, pathCounts, 2)

	pathCounts, err = sendOperands(t, 3*maxRequestPathCount, 1, errcode.NotFound)
	require.Equal(t, errcode.NotFound, errcode.Get(err))
	require.Len(t, pathCounts, 3, "an unmatched path fails alone")
}

func TestRequestWithoutAMatchDoesNotEndAListOfOperands(t *testing.T) {
	c := &Client{options: Options{Timeout: time.Minute}, positions: newPositionStore(t.TempDir())}
	call := func(_ context.Context, request *pb.ProjectRequest, _ ...grpc.CallOption) (*pb.ProjectResponse, error) {
		if len(request.Paths) > 1 {
			return nil, errcode.New(errcode.NotFound, "no match")
		}
		return &pb.ProjectResponse{FileCount: 1}, nil
	}
	paths := slices.Repeat([]*pb.ProjectPath{{Collection: "data", Path: []byte("a")}}, maxRequestPathCount+1)
	result, err := c.newItemChange("study", ItemOptions{}).sendPaths(t.Context(), call, paths)
	require.Equal(t, errcode.NotFound, errcode.Get(err))
	require.ErrorContains(t, err, "operands 1 to 8192")
	require.EqualValues(t, 1, result.FileCount)
}
