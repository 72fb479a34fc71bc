package projects

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestLongScanIsSplitIntoRequests(t *testing.T) {
	const batchPathCount = 2048
	path := bytes.Repeat([]byte("p"), maxScanPathBytes/batchPathCount-4)
	plan, collection := newScanPlan(&pb.ProjectRequest{}), &pb.Collection{Id: 1}
	for range maxScanBatchCount * batchPathCount {
		plan.addPath(collection, path)
	}
	scan := plan.scans[collection.Id]
	require.Equal(t, maxScanBatchCount*batchPathCount, len(slices.Concat(scan.batches...)))
	for _, paths := range scan.batches {
		require.LessOrEqual(t, proto.Size(&pb.ScanRequest{Paths: paths}), maxScanPathBytes)
	}
	for range 2 {
		plan.addPath(collection, path)
		require.Len(t, scan.batches, 1)
		require.Equal(t, [][]byte{nil}, scan.batches[0])
	}
}
