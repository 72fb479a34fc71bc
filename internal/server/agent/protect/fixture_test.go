package protect

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/disklabel"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/content/contenttest"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/format/threshold/thresholdtest"
	"github.com/fedstore/fedstore/internal/network/storeclient"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/server/store"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

const waitTimeout = time.Minute

// fixture is an agent, real stores and an in-memory core.
type fixture struct {
	testing.TB
	core     *storetest.Core
	keys     *thresholdtest.Federation
	stores   map[string]*transporttest.Server
	runtime  *node.Runtime
	limits   stripeLimits
	memory   *contenttest.Source
	source   content.Source
	files    []*pb.FileVersion
	contents map[string][]byte
}

func newFixture(t testing.TB, siteCount int, dataGroupCount, dataFragmentCount uint32) *fixture {
	var sites []string
	for index := range siteCount {
		sites = append(sites, fmt.Sprintf("site%02d", index+1))
	}
	federation := transporttest.NewFederation(t, sites...)
	f := &fixture{
		TB: t, keys: thresholdtest.Generate(t, 2, sites[:3]...), stores: map[string]*transporttest.Server{},
		limits: defaultLimits, memory: &contenttest.Source{}, contents: map[string][]byte{},
	}
	f.source = f.memory
	core := federation.NewServer(principal.Principal{Site: sites[0], Role: principal.RoleCore, Name: "core"})
	f.core = storetest.NewCore(core, &pb.Layout{DataGroupCount: dataGroupCount, DataFragmentCount: dataFragmentCount}, f.keys.Epoch.GetPublicKey())
	core.Start()
	for _, site := range sites {
		server := federation.NewServer(principal.Principal{Site: site, Role: principal.RoleStore, Name: "store"})
		server.Runtime.Config.AllowSharedDevice = true
		for range dataFragmentCount + 1 {
			path := t.TempDir()
			_, err := disk.AssignDisk(path, disklabel.Owner{Site: site}, nil)
			require.NoError(t, err)
			server.Runtime.Config.Disks = append(server.Runtime.Config.Disks, path)
		}
		service, err := store.New(server.Runtime)
		require.NoError(t, err)
		server.Start(service)
		f.stores[site] = server
	}
	f.runtime = federation.NewServer(principal.Principal{Site: sites[0], Role: principal.RoleAgent, Name: "agent"}).Runtime
	f.waitUntil(func(state *storetest.State) bool { return len(state.Reports) == siteCount })
	return f
}

func (f *fixture) waitUntil(condition func(*storetest.State) bool) {
	f.Helper()
	require.Eventually(f, func() bool { return storetest.Query(f.core, condition) }, waitTimeout, 5*time.Millisecond)
}

// addFiles adds files of random content, named by their index.
func (f *fixture) addFiles(sizes ...int) {
	for _, size := range sizes {
		path, data := fmt.Sprint(len(f.files)), make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(len(f.files)), byte(len(f.files) >> 8)}).Read(data)
		f.files, f.contents[path] = append(f.files, f.memory.AddFile(1, path, data)), data
	}
}

// runJob protects the files, and returns the final counts with all failures.
func (f *fixture) runJob(ctx context.Context) (*pb.ProtectProgress, error) {
	return f.runPipeline(ctx, pb.NewDurabilityClient(f.runtime.Core), func(*jobPipeline) {})
}

func (f *fixture) runPipeline(
	ctx context.Context, durability pb.DurabilityClient, configure func(*jobPipeline),
) (*pb.ProtectProgress, error) {
	final := &pb.ProtectProgress{}
	job := Job{
		Runtime: f.runtime, Source: f.source, Collection: &pb.Collection{Id: 1}, Files: listFiles(f.files, nil),
		Report: func(report *pb.ProtectProgress) {
			report.Failures = append(final.Failures, report.Failures...)
			final = report
		},
	}
	pipeline := newPipeline(job, durability, f.limits)
	configure(pipeline)
	err := pipeline.runJob(ctx)
	require.Zero(f, f.memory.GetOpenCount(), "open readers")
	return final, err
}

func listFiles(files []*pb.FileVersion, finalError error) func(func(*pb.FileVersion, error) bool) {
	return func(yield func(*pb.FileVersion, error) bool) {
		for _, file := range files {
			if !yield(file, nil) {
				return
			}
		}
		if finalError != nil {
			yield(nil, finalError)
		}
	}
}

// requireSaved runs the job, and checks that exactly the files other than failedPaths are counted
// and can be restored.
func (f *fixture) requireSaved(failedPaths ...string) *pb.ProtectProgress {
	f.Helper()
	final, err := f.runJob(f.Context())
	require.NoError(f, err)
	var actualFailedPaths []string
	for _, failure := range final.Failures {
		actualFailedPaths = append(actualFailedPaths, string(failure.Path))
	}
	require.ElementsMatch(f, failedPaths, actualFailedPaths)
	expected := maps.Clone(f.contents)
	maps.DeleteFunc(expected, func(path string, _ []byte) bool { return slices.Contains(failedPaths, path) })
	require.True(f, maps.EqualFunc(expected, f.restoreFiles(), bytes.Equal), "restored files differ")
	totalBytes := 0
	for _, data := range expected {
		totalBytes += len(data)
	}
	require.EqualValues(f, len(expected), final.FileCount)
	require.EqualValues(f, totalBytes, final.TotalBytes)
	require.Equal(f, final.PlannedBytes, final.SentBytes)
	f.waitUntil(func(state *storetest.State) bool { return state.EndedSessionCount == 1 })
	return final
}

func (f *fixture) listCommittedStripes() (stripes []*pb.Stripe) {
	f.core.Update(func(state *storetest.State) {
		for _, id := range slices.Sorted(maps.Keys(state.Items)) {
			stripes = append(stripes, proto.CloneOf(state.Stripes[id]))
		}
	})
	return stripes
}

// restoreFiles decrypts and verifies the files whose blocks are all in committed stripes.
func (f *fixture) restoreFiles() map[string][]byte {
	restored, remainingBlockCounts := map[string][]byte{}, map[string]uint64{}
	for _, stripe := range f.listCommittedStripes() {
		payload := f.readPayload(stripe)
		seed := pack.Seed(*f.keys.Open(f, stripe.PackCapsule, pack.AppendPackLabel(nil, stripe.Id)))
		for index, item := range storetest.Query(f.core, func(state *storetest.State) []*pb.PackItem { return state.Items[stripe.Id] }) {
			if item.Abandoned {
				continue
			}
			file, extent, path := item.File, item.Extent, string(item.File.Path)
			if restored[path] == nil {
				restored[path], remainingBlockCounts[path] = make([]byte, file.Size), content.GetBlockCount(file.Size)
			}
			key := pack.DeriveKey(seed, file, extent)
			if index < 16 { // opening a capsule is slow
				require.EqualValues(f, key, *f.keys.Open(f, payload[extent.Offset:][:pack.CapsuleSize], pack.AppendFileLabel(nil, file, extent)))
			}
			for blockIndex := extent.FirstBlock; blockIndex < extent.FirstBlock+extent.BlockCount; blockIndex++ {
				offset, size := pack.GetSegmentRange(file.Size, extent, blockIndex)
				frame, err := pack.NewCipher(key, extent).OpenFrame(nil, payload[offset:][:size], blockIndex)
				require.NoError(f, err)
				data, err := content.VerifyFrame(file, blockIndex, frame)
				require.NoError(f, err)
				copy(restored[path][blockIndex*content.BlockSize:], data)
				remainingBlockCounts[path]--
			}
		}
	}
	maps.DeleteFunc(restored, func(path string, _ []byte) bool { return remainingBlockCounts[path] != 0 })
	return restored
}

func (f *fixture) readStreams(stripe *pb.Stripe) (streams [][]byte) {
	geometry, err := erasure.GetStripeGeometry(stripe)
	require.NoError(f, err)
	for groupIndex, group := range stripe.Groups {
		group.StoreAddress = f.stores[group.Site].Target.Address
		response, err := storeclient.ReadGroup(f.Context(), f.runtime.Dialer, group, &pb.ReadGroupRequest{
			StripeId: stripe.Id, GroupIndex: uint32(groupIndex), Name: storetest.ReadableName, File: &pb.FileVersion{},
			Ranges: []*pb.ByteRange{{Length: geometry.GetGroupSize()}},
		})
		require.NoError(f, err)
		stream, err := io.ReadAll(response)
		require.NoError(f, err)
		require.NoError(f, response.Close())
		streams = append(streams, stream)
	}
	return streams
}

// readPayload reads every group, and checks that the parity groups match the data groups.
func (f *fixture) readPayload(stripe *pb.Stripe) (payload []byte) {
	geometry, err := erasure.GetStripeGeometry(stripe)
	require.NoError(f, err)
	streams := f.readStreams(stripe)
	decoded := append([][]byte{nil, nil}, streams[2:]...)
	require.NoError(f, geometry.ReconstructData(decoded))
	require.True(f, slices.EqualFunc(streams, decoded, bytes.Equal), "parity of stripe %d is inconsistent", stripe.Id)
	for span := range geometry.GetSpans(0, stripe.PayloadSize) {
		payload = append(payload, streams[span.GroupIndex][span.GroupOffset:][:span.Size]...)
	}
	return payload
}

// interceptUploads routes the agent's connections to site through a proxy. It calls beforeForward with
// a connection's byte count for every 16 KiB sent to the store, and closes the connection if that is false.
func (f *fixture) interceptUploads(site string, beforeForward func(sentBytes int) bool) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f, err)
	f.Cleanup(func() { _ = listener.Close() })
	f.core.Update(func(state *storetest.State) { state.Addresses[site] = listener.Addr().String() })
	forward := func(client net.Conn) {
		defer client.Close()
		server, err := net.Dial("tcp", f.stores[site].Target.Address)
		if err != nil {
			return
		}
		defer server.Close()
		go func() { _, _ = io.Copy(client, server) }()
		for sentBytes := 0; beforeForward(sentBytes); sentBytes += 16 << 10 {
			if _, err := io.CopyN(server, client, 16<<10); err != nil {
				return
			}
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go forward(client)
		}
	}()
}

// failingSource makes the reads fail for which getError returns an error.
type failingSource struct {
	content.Source
	getError func(path string, blockIndex uint64) error
}

type failingReader struct {
	content.BlockReader
	getError func(blockIndex uint64) error
}

func (s failingSource) OpenFile(ctx context.Context, file *pb.FileVersion) (content.BlockReader, error) {
	reader, err := s.Source.OpenFile(ctx, file)
	return failingReader{reader, func(blockIndex uint64) error { return s.getError(string(file.Path), blockIndex) }}, err
}

func (r failingReader) ReadFrame(blockIndex uint64, frame []byte) error {
	if err := r.BlockReader.ReadFrame(blockIndex, frame); err != nil {
		return err
	}
	return r.getError(blockIndex)
}
