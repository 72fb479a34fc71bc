package fetch

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
)

func TestFetchResumesAfterAccessReturns(t *testing.T) {
	t.Parallel()
	for _, code := range []errcode.Code{errcode.Denied, errcode.NotFound} {
		synctest.Test(t, func(t *testing.T) {
			f, directory, refusal := newFakeFederation(), t.TempDir(), errcode.New(code, "the grant has expired")
			f.addFile(1, "large", 8*content.BlockSize)
			f.wrapOrigin = func(_ context.Context, getResponse func() []byte) (io.Reader, error) {
				f.mutex.Lock()
				defer f.mutex.Unlock()
				f.authorize = func(string, *pb.FileVersion) error { return refusal }
				response := getResponse()
				return io.MultiReader(bytes.NewReader(response[:len(response)*3/4]), iotest.ErrReader(refusal)), nil
			}
			refused := f.fetchAll(t, directory, SourceAuto)
			require.Equal(t, code, errcode.Get(refused.err))
			require.Positive(t, refused.OriginBytes.Load())

			f.authorize, f.wrapOrigin = nil, nil
			require.Positive(t, f.requireFetched(t, directory, SourceAuto).PresentBytes.Load())
		})
	}
}

// movingFederation moves collection 1 to site "other" at the first request to its agent, which then fails with formerAgentErr.
type movingFederation struct {
	*fakeFederation
	formerAgentErr error
	hasMoved       *atomic.Bool
}

type movingPageStream struct {
	PageStream
	hasMoved *atomic.Bool
}

func (s movingPageStream) Recv() (*pb.FetchPage, error) {
	page, err := s.PageStream.Recv()
	if err == nil && s.hasMoved.Load() {
		page.Collections[0].AgentSite = "other"
	}
	return page, err
}

func (f movingFederation) ResolveFetch(ctx context.Context, request *pb.ResolveFetchRequest) (PageStream, error) {
	stream, err := f.fakeFederation.ResolveFetch(ctx, request)
	return movingPageStream{stream, f.hasMoved}, err
}

func (f movingFederation) OpenOrigin(ctx context.Context, collection *pb.Collection, count int, request *pb.ReadOriginRequest) (io.ReadCloser, error) {
	if collection.GetAgentSite() == "origin" {
		f.hasMoved.Store(true)
		return nil, f.formerAgentErr
	}
	return f.fakeFederation.OpenOrigin(ctx, collection, count, request)
}

func TestTransfersFollowACollectionToAnotherAgent(t *testing.T) {
	t.Parallel()
	for _, formerAgentErr := range []error{errcode.New(errcode.NotFound, "not shared"), errRevoked, errRefused} {
		synctest.Test(t, func(t *testing.T) {
			f := newDataset()
			newEngine := func() *Engine { return NewEngine(movingFederation{f, formerAgentErr, &atomic.Bool{}}, testTimeout) }
			result := f.fetchWithEngine(t, newEngine(), t.TempDir(), SourceAuto)
			require.NoError(t, result.err)
			require.Empty(t, result.failures)

			engine := newEngine()
			version := resolveFile(t, engine, "large")
			for range 2 {
				var output bytes.Buffer
				f.callCounts["resolve"] = 0
				_, err := engine.ReadRange(t.Context(), version, SourceAuto, 0, 1<<30, &output)
				require.NoError(t, err)
				require.True(t, bytes.Equal(f.data["large"], output.Bytes()))
			}
			require.Zero(t, f.callCounts["resolve"], "the second read knows the new agent")
		})
	}
}

func TestAgentLookupDoesNotEndTheFetchOfAChangingProject(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, requestCount := newFakeFederation(), 0
		f.version = &pb.ListingVersion{ProjectId: 1, ItemVersion: 1}
		f.addFile(1, "unsaved", 10)
		f.wrapOrigin = func(_ context.Context, getResponse func() []byte) (io.Reader, error) {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			if requestCount++; requestCount > (maxRecheckCount+2)*agentLookupPassCount {
				return bytes.NewReader(getResponse()), nil
			}
			f.version = &pb.ListingVersion{ProjectId: 1, ItemVersion: f.version.ItemVersion + 1}
			return nil, errRefused
		}
		result := f.fetchWithEngine(t, NewEngine(f, time.Hour), t.TempDir(), SourceAuto)
		require.NoError(t, result.err)
		require.Empty(t, result.failures)
	})
}

// movingProjectFederation also changes the project's version when the collection moves.
type movingProjectFederation struct{ movingFederation }

func (f movingProjectFederation) OpenOrigin(
	ctx context.Context, collection *pb.Collection, count int, request *pb.ReadOriginRequest,
) (io.ReadCloser, error) {
	f.mutex.Lock()
	f.version = &pb.ListingVersion{ProjectId: 1, ItemVersion: 2}
	f.mutex.Unlock()
	return f.movingFederation.OpenOrigin(ctx, collection, count, request)
}

func (f movingProjectFederation) GetName(ctx context.Context, name string) (*pb.NameInfo, error) {
	info, err := f.movingFederation.GetName(ctx, name)
	if f.hasMoved.Load() {
		info.Collections[0].Id, info.Collections[0].AgentSite = 1, "other"
	}
	return info, err
}

func TestFetchOfAChangedProjectFollowsACollectionToAnotherAgent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFakeFederation()
		f.version = &pb.ListingVersion{ProjectId: 1, ItemVersion: 1}
		f.addFile(1, "unsaved", 10)
		engine := NewEngine(movingProjectFederation{movingFederation{f, errRefused, &atomic.Bool{}}}, time.Hour)
		result := f.fetchWithEngine(t, engine, t.TempDir(), SourceAuto)
		require.NoError(t, result.err)
		require.Empty(t, result.failures)
	})
}
