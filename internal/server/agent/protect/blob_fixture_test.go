package protect

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

// blobFixture adds a model of the core's blobs to a fixture. It is the jobs' DurabilityClient, BlobsClient
// and savedBlobs.
type blobFixture struct {
	*fixture
	pb.DurabilityClient

	mutex sync.Mutex
	// rootItems and partItems are by hash, and versions by path.
	rootItems map[string]*pb.PackItem
	partItems map[string][]*pb.PackItem
	versions  map[string]*pb.FileVersion
	payloads  map[uint64][]byte
	seeds     map[uint64]pack.Seed
	// degradedStripeIDs are in every plan with a predecessor.
	degradedStripeIDs []uint64
	// interceptCommit may answer a commit instead of the core.
	interceptCommit func(*pb.CommitStripeRequest) (*pb.CommitStripeResponse, error)
	// memoryBudget, if set, stands for that of the agent.
	memoryBudget *MemoryBudget
	// The counts are those of the last job.
	payloadBytes, readPageCount, linkCallCount int
}

func newBlobFixture(t testing.TB) *blobFixture {
	f := newFixture(t, 4, 2, 1)
	return &blobFixture{
		fixture: f, DurabilityClient: pb.NewDurabilityClient(f.runtime.Core),
		rootItems: map[string]*pb.PackItem{}, partItems: map[string][]*pb.PackItem{},
		versions: map[string]*pb.FileVersion{}, payloads: map[uint64][]byte{}, seeds: map[uint64]pack.Seed{},
	}
}

// setFile adds a version to the next job.
func (f *blobFixture) setFile(path string, data []byte) {
	f.files, f.contents[path] = append(f.files, f.memory.AddFile(1, path, data)), data
}

func (f *blobFixture) runBlobJob() (*pb.ProtectProgress, error) {
	f.payloadBytes, f.readPageCount, f.linkCallCount = 0, 0, 0
	return f.runPipeline(f.Context(), f, func(p *jobPipeline) {
		if p.blobs, p.saved = f, f; f.memoryBudget != nil {
			p.openAccounts(f.memoryBudget)
		}
	})
}

// requireBlobsSaved runs a job, and checks every file of it other than failedPaths.
func (f *blobFixture) requireBlobsSaved(failedPaths ...string) *pb.ProtectProgress {
	f.Helper()
	final, err := f.runBlobJob()
	require.NoError(f, err)
	var actualFailedPaths []string
	for _, failure := range final.Failures {
		actualFailedPaths = append(actualFailedPaths, string(failure.Path))
	}
	require.ElementsMatch(f, failedPaths, actualFailedPaths)
	require.EqualValues(f, len(f.files)-len(failedPaths), final.FileCount)
	require.Equal(f, final.PlannedBytes, final.SentBytes)
	for _, file := range f.files {
		if path := string(file.Path); !slices.Contains(failedPaths, path) {
			require.True(f, proto.Equal(file, f.versions[path]), "%q has no copy", path)
			f.requireBlobContent(file, f.contents[path])
		}
	}
	f.files = nil
	return final
}

// requireBlobContent also checks that the blob's ranges are exactly those of the segments in its tree.
func (f *blobFixture) requireBlobContent(file *pb.FileVersion, expected []byte) {
	root, rootRange := f.openRoot(file)
	used, buffer := []*pb.BlobRange{rootRange}, make([]byte, blob.BlockBufferSize)
	for nodes := []blob.Node{root}; len(nodes) > 0; nodes = nodes[1:] {
		node := nodes[0]
		if node != root {
			used = appendRange(used, node)
		}
		first, end := node.GetBlockRange(file.Size)
		expectedData := expected[first*blockSize : min(end*blockSize, file.Size)]
		switch {
		case node.IsHole():
			for block := range slices.Chunk(expectedData, blockSize) {
				require.True(f, blob.IsZero(block), "a hole at block %d replaces data", first)
			}
		case node.Tier > 0:
			nodes = append(nodes, f.openPage(file, node)...)
		default:
			data, err := blob.OpenBlock(buffer, file.Size, node, f.getSegment(node))
			require.NoError(f, err)
			require.True(f, bytes.Equal(expectedData, data), "block %d differs", first)
		}
	}
	actual := f.listRanges(file.Hash)
	require.True(f, proto.Equal(&pb.Blob{Ranges: mergeRanges(used)}, &pb.Blob{Ranges: actual}),
		"the blob has the ranges %v, and uses %v", actual, used)
}

// listRanges returns the ranges of a blob's records, and those of its base that they do not drop.
func (f *blobFixture) listRanges(hash []byte) (ranges []*pb.BlobRange) {
	root := f.rootItems[string(hash)]
	items := []*pb.PackItem{root}
	for _, extent := range root.Record.Parts {
		index := slices.IndexFunc(f.partItems[string(hash)], func(part *pb.PackItem) bool {
			return part.Extent.StripeId == extent.StripeId && part.Extent.Offset == extent.Offset
		})
		require.GreaterOrEqual(f, index, 0, "part %v has not committed", extent)
		items = append(items, f.partItems[string(hash)][index])
	}
	if len(root.Record.BaseHash) > 0 {
		ranges = f.listRanges(root.Record.BaseHash)
	}
	for _, item := range items {
		require.Equal(f, root.Record.BaseHash, item.Record.BaseHash)
		for _, dropped := range item.Record.DroppedRanges {
			ranges = subtractRange(ranges, dropped)
		}
		start := uint32(item.Extent.Offset)
		ranges = append(ranges, newRange(item.Extent.StripeId, start, start+item.Record.Size))
	}
	return mergeRanges(ranges)
}

func newRange(stripeID uint64, start, end uint32) *pb.BlobRange {
	return &pb.BlobRange{OriginStripeId: stripeID, OriginOffset: start, Size: end - start}
}

func subtractRange(ranges []*pb.BlobRange, dropped *pb.BlobRange) (remaining []*pb.BlobRange) {
	for _, r := range ranges {
		start, end := r.OriginOffset, r.OriginOffset+r.Size
		if r.OriginStripeId != dropped.OriginStripeId {
			remaining = append(remaining, r)
			continue
		}
		if start < dropped.OriginOffset {
			remaining = append(remaining, newRange(r.OriginStripeId, start, min(end, dropped.OriginOffset)))
		}
		if droppedEnd := dropped.OriginOffset + dropped.Size; end > droppedEnd {
			remaining = append(remaining, newRange(r.OriginStripeId, max(start, droppedEnd), end))
		}
	}
	return remaining
}

func (f *blobFixture) getSegment(node blob.Node) []byte {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.payloads[node.StripeID][node.Offset:][:node.Size]
}

func (f *blobFixture) openPage(file *pb.FileVersion, page blob.Node) []blob.Node {
	children, err := blob.OpenPageForReuse(file.Size, page, f.getSegment(page))
	assert.NoError(f, err)
	return children
}

// openRoot opens the blob's capsule, and also returns the range of the capsule and the root.
func (f *blobFixture) openRoot(file *pb.FileVersion) (blob.Node, *pb.BlobRange) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	item := f.rootItems[string(file.Hash)]
	id := blob.Address{StripeID: item.Extent.StripeId, Offset: uint32(item.Extent.Offset)}
	end := id.Offset + item.Record.Size
	start := end - item.Record.RootSize
	label := blob.AppendLabel(nil, 1, content.Hash(file.Hash), id, item.Record.LabelSalt)
	key := f.keys.Open(f, f.payloads[id.StripeID][start:][:pack.CapsuleSize], label)
	address := blob.Address{StripeID: id.StripeID, Offset: start + pack.CapsuleSize}
	return blob.NewRootNode(file, pack.Key(*key), address, end-address.Offset), newRange(id.StripeID, start, end)
}

func (f *blobFixture) CommitStripe(
	ctx context.Context, request *pb.CommitStripeRequest, _ ...grpc.CallOption,
) (*pb.CommitStripeResponse, error) {
	if f.interceptCommit != nil {
		if response, err := f.interceptCommit(request); response != nil || err != nil {
			return response, err
		}
	}
	response, err := f.DurabilityClient.CommitStripe(ctx, request)
	if err != nil || len(response.StaleGroupIndexes) > 0 {
		return response, err
	}
	stripe := storetest.Query(f.core, func(state *storetest.State) *pb.Stripe {
		return proto.CloneOf(state.Stripes[request.StripeId])
	})
	payload := f.readPayload(stripe)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.payloads[stripe.Id], f.payloadBytes = payload, f.payloadBytes+len(payload)
	f.seeds[stripe.Id] = pack.Seed(*f.keys.Open(f, stripe.PackCapsule, pack.AppendPackLabel(nil, stripe.Id)))
	for _, item := range proto.CloneOf(request).Items {
		switch hash := string(item.File.Hash); {
		case item.Abandoned:
		case item.Record.RootSize == 0:
			f.partItems[hash] = append(f.partItems[hash], item)
		default:
			f.rootItems[hash], f.versions[string(item.File.Path)] = item, item.File
		}
	}
	return response, nil
}

func (f *blobFixture) PlanBlobs(
	_ context.Context, request *pb.PlanBlobsRequest, _ ...grpc.CallOption,
) (*pb.PlanBlobsResponse, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	response := &pb.PlanBlobsResponse{Plans: map[uint32]*pb.BlobPlan{}}
	for index, file := range request.Files {
		plan := &pb.BlobPlan{IsSaved: f.rootItems[string(file.Hash)] != nil}
		if last := f.versions[string(file.Path)]; min(last.GetSize(), file.Size) > blockSize {
			plan.Predecessor, plan.DegradedOriginStripeIds = last, f.degradedStripeIDs
		}
		for _, item := range f.partItems[string(file.Hash)] {
			plan.Parts = append(plan.Parts, &pb.BlobPart{Extent: item.Extent, Record: item.Record})
		}
		response.Plans[uint32(index)] = plan
	}
	return response, nil
}

func (f *blobFixture) LinkCopies(
	_ context.Context, request *pb.LinkCopiesRequest, _ ...grpc.CallOption,
) (*pb.LinkCopiesResponse, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.linkCallCount++
	response := &pb.LinkCopiesResponse{}
	for index, file := range request.Files {
		if f.rootItems[string(file.Hash)] == nil {
			response.RefusedIndexes = append(response.RefusedIndexes, uint32(index))
		} else {
			f.versions[string(file.Path)] = file
		}
	}
	return response, nil
}

func (f *blobFixture) openBase(_ context.Context, plan *pb.BlobPlan) (*baseBlob, error) {
	readPages := func(_ context.Context, pages []blob.Node) (children [][]blob.Node, _ error) {
		for _, page := range pages {
			children = append(children, f.openPage(plan.Predecessor, page))
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.readPageCount += len(pages)
		return children, nil
	}
	root, rootRange := f.openRoot(plan.Predecessor)
	return newBaseBlob(plan, rootRange, f.openPage(plan.Predecessor, root), readPages), nil
}

func (f *blobFixture) getSeeds(_ context.Context, _ uint64, stripeIDs []uint64) (map[uint64]pack.Seed, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	seeds := map[uint64]pack.Seed{}
	for _, id := range stripeIDs {
		seeds[id] = f.seeds[id]
	}
	return seeds, nil
}
