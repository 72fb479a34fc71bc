package fetch

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch/stripereader/stripetest"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/content/contenttest"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/network/keyclient"
	"github.com/fedstore/fedstore/internal/network/origin"
	"github.com/fedstore/fedstore/internal/network/peerhealth"
)

var (
	errRefused = errcode.New(errcode.Unavailable, "connection refused")
	errRevoked = errcode.New(errcode.Denied, "access revoked")
)

// fakeFederation serves real origin responses and real encrypted stripes from memory. Collection 1
// is at site "origin", and collection 2 at site "other", whose agent never fails.
type fakeFederation struct {
	// groupRequested, if not nil, delays seeds until a group is requested, as a round trip would.
	groupRequested chan struct{}

	source contenttest.Source
	// entries are in path order.
	entries []*pb.Entry
	// data holds the indexed content by path, and served what the agent reads.
	data, served map[string][]byte
	stripes      map[uint64]*stripetest.Stripe
	// blobs has all ranges, by hash, and payloads those of their stripes.
	blobs    map[string]*pb.Blob
	payloads map[uint64][]byte
	// compressesBlocks must be unset in a synctest bubble, because the pooled codecs have channels.
	compressesBlocks bool
	// hidesEntries refuses the listing, as after a deletion of its path.
	hidesEntries bool
	layout       *pb.Layout
	seed         pack.Seed
	refusesSeeds bool
	// wrapOrigin, if set, replaces the response of the agent at "origin".
	wrapOrigin func(ctx context.Context, getResponse func() []byte) (io.Reader, error)
	// authorize, if set, is called for each request, with the file of a fragment read.
	authorize func(call string, file *pb.FileVersion) error

	// version is empty for a collection.
	version          *pb.ListingVersion
	federationID     string
	mayMissRenames   bool
	unconfirmedPaths [][]byte

	mutex      sync.Mutex
	callCounts map[string]int
	// manifestCount counts the manifests that replies have named.
	manifestCount int
}

func newFakeFederation() *fakeFederation {
	return &fakeFederation{
		data: map[string][]byte{}, served: map[string][]byte{}, stripes: map[uint64]*stripetest.Stripe{},
		blobs: map[string]*pb.Blob{}, payloads: map[uint64][]byte{},
		version: &pb.ListingVersion{}, seed: pack.NewSeed(), callCounts: map[string]int{},
		layout: &pb.Layout{DataGroupCount: 4, DataFragmentCount: 2},
	}
}

// addFile must be called in path order.
func (f *fakeFederation) addFile(collectionID uint64, path string, size int) *pb.Entry {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(content.Sum([]byte(path))).Read(data)
	return f.addData(collectionID, path, data)
}

func (f *fakeFederation) addData(collectionID uint64, path string, data []byte) *pb.Entry {
	f.data[path], f.served[path] = data, bytes.Clone(data)
	version := f.source.AddFile(collectionID, path, f.served[path])
	version.Mode = 0o644
	f.entries = append(f.entries, &pb.Entry{Path: []byte(path), File: version})
	return f.entries[len(f.entries)-1]
}

func newCapsule(file *pb.FileVersion, extent *pb.Extent) []byte {
	hash := content.Sum(pack.AppendFileLabel(nil, file, extent))
	return bytes.Repeat(hash[:], pack.CapsuleSize)[:pack.CapsuleSize]
}

// protectEntries packs all entries so far into stripes of about stripeSize bytes.
func (f *fakeFederation) protectEntries(t *testing.T, stripeSize int) {
	if usesBlobs(t) {
		f.protectBlobs(stripeSize)
		return
	}
	var payload []byte
	stripeID := uint64(1)
	flush := func() {
		if len(payload) > 0 {
			f.stripes[stripeID] = stripetest.Encode(stripeID, f.layout, payload)
			payload, stripeID = nil, stripeID+1
		}
	}
	for _, entry := range f.entries {
		version := entry.GetFile()
		reader, err := f.source.OpenFile(t.Context(), version)
		require.NoError(t, err)
		for nextBlock, blockCount := uint64(0), content.GetBlockCount(version.GetSize()); nextBlock < blockCount; {
			extent := &pb.Extent{
				StripeId: stripeID, Offset: uint64(len(payload)), FirstBlock: nextBlock,
				BlockCount: min(blockCount-nextBlock, uint64((stripeSize-len(payload))/content.BlockSize+1)),
			}
			entry.Extents, payload = append(entry.Extents, extent), append(payload, newCapsule(version, extent)...)
			cipher := pack.NewCipher(pack.DeriveKey(f.getSeed(stripeID), version, extent), extent)
			for range extent.GetBlockCount() {
				frame := make([]byte, content.GetFrameSize(version.GetSize(), nextBlock))
				require.NoError(t, reader.ReadFrame(nextBlock, frame))
				payload, nextBlock = cipher.SealFrame(slices.Grow(payload, 2*content.MaxFrameSize), frame, nextBlock), nextBlock+1
			}
			if len(payload) >= stripeSize {
				flush()
			}
		}
		require.NoError(t, reader.Close())
	}
	flush()
}

func (f *fakeFederation) setFault(fault stripetest.Fault, groupIndexes ...int) {
	for _, stripe := range f.stripes {
		stripe.SetFault(fault, groupIndexes...)
	}
}

func (f *fakeFederation) getFragmentSizes() (requestedSize, payloadSize int64) {
	for _, stripe := range f.stripes {
		requestedSize, payloadSize = requestedSize+stripe.RequestedSize.Load(), payloadSize+int64(stripe.Manifest.GetPayloadSize())
	}
	return requestedSize, payloadSize
}

// beginCall counts and authorizes a call.
func (f *fakeFederation) beginCall(call string, file *pb.FileVersion) error {
	if call == "group" {
		select {
		case f.groupRequested <- struct{}{}:
		default:
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.callCounts[call]++
	if f.authorize == nil {
		return nil
	}
	return f.authorize(call, file)
}

type fakePageStream struct {
	federation *fakeFederation
	request    *pb.ResolveFetchRequest
}

func (s *fakePageStream) Recv() (*pb.FetchPage, error) {
	if err := s.federation.beginCall("page", nil); err != nil {
		return nil, err
	}
	f, request := s.federation, s.request
	f.mutex.Lock()
	defer f.mutex.Unlock()
	page := &pb.FetchPage{
		Collections: []*pb.Collection{{Id: 1, AgentSite: "origin", AgentName: "agent"}, {Id: 2, AgentSite: "other", AgentName: "agent"}},
	}
	if request.Version != nil && request.Version.ItemVersion != f.version.ItemVersion {
		return nil, errcode.New(errcode.Corrupt, "the project changed")
	}
	page.Version, request.Version, page.MayMissRenames = f.version, f.version, f.mayMissRenames
	page.UnconfirmedPaths = f.unconfirmedPaths
	for _, entry := range f.entries {
		if len(page.Entries) < 100 && names.IsWithin(entry.Path, request.Path) &&
			bytes.Compare(entry.Path, request.StartAfter) > 0 {
			page.Entries, request.StartAfter = append(page.Entries, entry), entry.Path
		}
	}
	if f.hidesEntries {
		return nil, errcode.New(errcode.NotFound, "the path is no longer published")
	}
	if len(page.Entries) == 0 {
		return nil, io.EOF
	}
	page.Stripes, page.OtherKeyEpochs = f.listManifests(page.Entries...), fakeKeyEpochs
	return page, nil
}

func (f *fakeFederation) ResolveFetch(_ context.Context, request *pb.ResolveFetchRequest) (PageStream, error) {
	return &fakePageStream{federation: f, request: request}, f.beginCall("resolve", nil)
}

func (f *fakeFederation) GetName(context.Context, string) (*pb.NameInfo, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return &pb.NameInfo{
		Project:     &pb.Project{Id: f.version.ProjectId, ItemVersion: f.version.ItemVersion},
		Collections: []*pb.Collection{{Name: "c"}, {Name: "emptied"}},
	}, nil
}

func (f *fakeFederation) GetFederationID() string { return f.federationID }

func (*fakeFederation) IsSiteDown(string) bool { return false }

func (*fakeFederation) GetAgentArrivals(string, string) peerhealth.Arrivals {
	return peerhealth.Arrivals{}
}

func (*fakeFederation) GetStoreArrivals(*pb.Group) peerhealth.Arrivals { return peerhealth.Arrivals{} }

func (*fakeFederation) GetLinkRates(string) (readerRate, siteRate uint64) { return 0, 0 }

func (f *fakeFederation) OpenOrigin(ctx context.Context, collection *pb.Collection, _ int, request *pb.ReadOriginRequest) (io.ReadCloser, error) {
	if err := f.beginCall("origin", nil); err != nil {
		return nil, err
	}
	getResponse := func() []byte {
		var response bytes.Buffer
		// A response that ends early is detected by its reader.
		_ = origin.WriteResponse(ctx, &response, request, &f.source, nil)
		return response.Bytes()
	}
	if f.wrapOrigin == nil || collection.GetAgentSite() != "origin" {
		return io.NopCloser(bytes.NewReader(getResponse())), nil
	}
	body, err := f.wrapOrigin(ctx, getResponse)
	return io.NopCloser(body), err
}

type silentReader struct{ ctx context.Context }

func (r silentReader) Read([]byte) (int, error) {
	<-r.ctx.Done()
	return 0, r.ctx.Err()
}

// originFaults are values of wrapOrigin.
var originFaults = map[string]func(context.Context, func() []byte) (io.Reader, error){
	"dead":   func(context.Context, func() []byte) (io.Reader, error) { return nil, errRefused },
	"silent": func(ctx context.Context, _ func() []byte) (io.Reader, error) { return silentReader{ctx}, nil },
	"dead in mid-response": func(_ context.Context, getResponse func() []byte) (io.Reader, error) {
		response := getResponse()
		return io.MultiReader(bytes.NewReader(response[:len(response)/2]), iotest.ErrReader(errRefused)), nil
	},
	"silent in mid-response": func(ctx context.Context, getResponse func() []byte) (io.Reader, error) {
		response := getResponse()
		return io.MultiReader(bytes.NewReader(response[:len(response)/2]), silentReader{ctx}), nil
	},
	"wrong bytes": func(_ context.Context, getResponse func() []byte) (io.Reader, error) {
		response := getResponse()
		response[len(response)/2]++
		return bytes.NewReader(response), nil
	},
}

func (f *fakeFederation) OpenGroup(ctx context.Context, _ *pb.Group, request *pb.ReadGroupRequest) (io.ReadCloser, error) {
	if err := f.beginCall("group", request.GetFile()); err != nil {
		return nil, err
	}
	f.mutex.Lock()
	stripe, err := f.stripes[request.GetStripeId()], f.checkStripe(request.GetFile(), request.GetStripeId())
	f.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	return stripe.Open(ctx, int(request.GetGroupIndex()), request.GetRanges())
}

func (f *fakeFederation) GetPackSeeds(_ context.Context, _ *pb.KeyEpoch, _ string, stripeIDs []uint64) (map[uint64]pack.Seed, error) {
	if f.groupRequested != nil {
		<-f.groupRequested
	}
	if err := f.beginCall("seeds", nil); err != nil || f.refusesSeeds {
		return nil, err
	}
	seeds := map[uint64]pack.Seed{}
	for _, stripeID := range stripeIDs {
		seeds[stripeID] = f.getSeed(stripeID)
	}
	return seeds, nil
}

func (f *fakeFederation) GetFileKeys(
	_ context.Context, epoch *pb.KeyEpoch, _ string, capsules []keyclient.FileCapsule,
) ([]keyclient.KeyResult, error) {
	if err := f.beginCall("keys", nil); err != nil {
		return nil, err
	}
	results := make([]keyclient.KeyResult, len(capsules))
	for i, capsule := range capsules {
		expected := newCapsule(capsule.File, capsule.Extent)
		key := pack.DeriveKey(f.getSeed(capsule.Extent.GetStripeId()), capsule.File, capsule.Extent)
		if capsule.Blob != nil {
			recordID := blob.GetRootRecordID(capsule.Blob)
			expected = newBlobCapsule(capsule.File, recordID, capsule.Blob.LabelSalt)
			key = blob.DeriveRecordKey(f.getSeed(recordID.StripeID), recordID).DeriveKey(blob.GetRoot(capsule.File.Size))
		}
		// Every capsule is under the first key.
		if bytes.Equal(capsule.Capsule, expected) && epoch.GetKeyId() == 0 {
			results[i].Key = key
		} else {
			results[i].Err = errcode.New(errcode.Corrupt, "damaged capsule")
		}
	}
	return results, nil
}

func (f *fakeFederation) GetAnnouncedFileKey(
	ctx context.Context, epoch *pb.KeyEpoch, name string, file keyclient.FileCapsule, capsule <-chan []byte,
) (keyclient.KeyResult, error) {
	err := f.beginCall("announcement", nil)
	var results []keyclient.KeyResult
	if err == nil {
		select {
		case file.Capsule = <-capsule:
			results, err = f.GetFileKeys(ctx, epoch, name, []keyclient.FileCapsule{file})
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	if err != nil {
		return keyclient.KeyResult{}, err
	}
	return results[0], nil
}
