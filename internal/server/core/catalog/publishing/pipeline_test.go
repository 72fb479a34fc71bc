package publishing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
)

func TestPublishingIsOrderedAndFenced(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id := f.RegisterCollection("data")
	// More batches than the window holds, each overwriting the last.
	var batches []*pb.ChangeBatch
	for i := range uint64(2*maxPendingBatchCount + 1) {
		batches = append(batches, &pb.ChangeBatch{CollectionId: id, Files: []*pb.FileVersion{catalogtest.NewFile(id, "a", i%100)}})
	}
	f.PublishBatches(batches...)
	_, err := f.SendBatches(catalogtest.AliceAgent, batches[:3]...)
	require.NoError(t, err)
	f.RequireListing(catalogtest.Alice, &pb.ListRequest{Name: "data"}, "a=12")

	next := &pb.ChangeBatch{CollectionId: id, Epoch: f.Epoch, Sequence: f.Sequence + 1}
	acknowledgements, err := f.SendBatches(catalogtest.AliceAgent, next, &pb.ChangeBatch{CollectionId: id, Epoch: f.Epoch, Sequence: f.Sequence + 3})
	catalogtest.RequireCode(t, errcode.Unavailable, err)
	require.Len(t, acknowledgements, 1)
	_, err = f.SendBatches(catalogtest.CarolAgent, next)
	catalogtest.RequireCode(t, errcode.Denied, err)

	response := f.BeginEpoch()
	require.Equal(t, []any{next.Epoch, next.Sequence, id}, []any{response.LastBatchEpoch, response.LastBatchSequence, response.Collections[0].Id})
	_, err = f.SendBatches(catalogtest.AliceAgent, batches...)
	catalogtest.RequireCode(t, errcode.Conflict, err)
	// The failed streams have returned their share of the window.
	f.PublishBatches(batches...)
	require.NoError(t, f.Services.(interface{ getWindows() *publisherWindows }).getWindows().getWindow(response.Publisher.Id).Acquire(f.Ctx, windowBytes))
}

func (s *Service) getWindows() *publisherWindows { return &s.windows }
