package store

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/disklabel"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/network/storeclient"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/fragment"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

const (
	testSite    = "site01"
	waitTimeout = time.Minute
	// threeRowSize gives two full rows and a short one in the test layout.
	threeRowSize = 2*2*3*erasure.MaxCellSize + 5000
)

var testWriter = principal.Principal{Site: testSite, Role: principal.RoleAgent, Name: "writer"}

// fixture is one store with five disks, an in-memory core and a layout of 2+2 groups of 3+1 fragments.
type fixture struct {
	*testing.T
	listener   *transport.Server
	federation *transporttest.Federation
	core       *storetest.Core
	server     *server
	files      *faultFileSystem
	diskPaths  []string
	dialer     *transport.Dialer
	runtime    *node.Runtime
}

func newFixture(t *testing.T) *fixture {
	return startFixture(t, func(s *server) func(context.Context) error { return s.runLoops })
}

// startFixture runs the loops that prepare returns.
func startFixture(t *testing.T, prepare func(*server) func(context.Context) error) *fixture {
	f := &fixture{T: t, federation: transporttest.NewFederation(t, testSite), files: &faultFileSystem{unsynced: map[string]bool{}}}
	core := f.federation.NewServer(principal.Principal{Site: testSite, Role: principal.RoleCore, Name: "core"})
	f.core = storetest.NewCore(core, &pb.Layout{DataGroupCount: 2, DataFragmentCount: 3}, nil)
	core.Start()
	for range 5 {
		f.diskPaths = append(f.diskPaths, t.TempDir())
		_, err := disk.AssignDisk(f.diskPaths[len(f.diskPaths)-1], disklabel.Owner{Site: testSite}, nil)
		require.NoError(t, err)
	}
	node := f.federation.NewServer(principal.Principal{Site: testSite, Role: principal.RoleStore, Name: "store"})
	node.Runtime.Config.Disks, node.Runtime.Config.AllowSharedDevice = f.diskPaths, true
	var err error
	f.server, err = newServer(node.Runtime, f.files)
	require.NoError(t, err)
	node.Start(prepare(f.server))
	f.listener, f.runtime = node.Runtime.Server, node.Runtime
	f.dialer = f.federation.NewDialer(testWriter)
	f.waitUntil(func(*storetest.State) bool { return f.server.views.IsReady() })
	return f
}

func (f *fixture) activateVersion(federationVersion uint32) {
	registry := proto.CloneOf(f.server.views.Trust.GetRegistry())
	registry.Version, registry.FederationVersion = registry.Version+1, federationVersion
	f.server.views.Trust.Update(registry)
}

func (f *fixture) waitUntil(condition func(*storetest.State) bool) {
	f.Helper()
	require.Eventually(f, func() bool { return storetest.Query(f.core, condition) }, waitTimeout, 5*time.Millisecond)
}

// reserveStripe returns a stripe whose group 0 is at the store, and a stream for that group.
func (f *fixture) reserveStripe(payloadSize uint64) (*pb.Stripe, []byte) {
	stripe := storetest.Query(f.core, func(state *storetest.State) *pb.Stripe {
		group := state.PlaceGroup(testSite)
		stripe := &pb.Stripe{Id: state.LogIndex, Layout: state.Layout, PayloadSize: payloadSize, Groups: []*pb.Group{group, {}, {}, {}}}
		state.Stripes[stripe.Id], state.Writer = proto.CloneOf(stripe), transport.ToSubject(testWriter)
		return stripe
	})
	geometry, err := erasure.GetStripeGeometry(stripe)
	require.NoError(f, err)
	stream := make([]byte, geometry.GetGroupSize())
	_, _ = rand.NewChaCha8([32]byte{byte(stripe.Id)}).Read(stream)
	return stripe, stream
}

// updateStripe changes a stripe at the core and returns a copy of the result.
func (f *fixture) updateStripe(id uint64, change func(*storetest.State, *pb.Stripe)) *pb.Stripe {
	return storetest.Query(f.core, func(state *storetest.State) *pb.Stripe {
		change(state, state.Stripes[id])
		return proto.CloneOf(state.Stripes[id])
	})
}

func (f *fixture) uploadGroup(stripe *pb.Stripe, groupIndex int, stream []byte) (*pb.GroupAcknowledgement, error) {
	return storeclient.PutGroup(f.Context(), f.dialer, stripe, groupIndex, 0, bytes.NewReader(stream))
}

func (f *fixture) reserveAndUpload(payloadSize uint64) (*pb.Stripe, []byte) {
	stripe, stream := f.reserveStripe(payloadSize)
	_, err := f.uploadGroup(stripe, 0, stream)
	require.NoError(f, err)
	return stripe, stream
}

func (f *fixture) readRanges(stripe *pb.Stripe, name string, ranges ...*pb.ByteRange) ([]byte, error) {
	request := &pb.ReadGroupRequest{StripeId: stripe.Id, Ranges: ranges, Name: name, File: &pb.FileVersion{}}
	response, err := storeclient.ReadGroup(f.Context(), f.dialer, stripe.Groups[0], request)
	if err != nil {
		return nil, err
	}
	defer response.Close()
	return io.ReadAll(response)
}

func (f *fixture) requireReadable(stripe *pb.Stripe, expected []byte) {
	f.Helper()
	actual, err := f.readRanges(stripe, storetest.ReadableName, &pb.ByteRange{Length: uint64(len(expected))})
	require.NoError(f, err)
	require.True(f, bytes.Equal(expected, actual), "group of stripe %d differs", stripe.Id)
}

func (f *fixture) getFragmentPath(stripe *pb.Stripe, diskIndex int) string {
	return f.server.disks.ListAll()[diskIndex].GetFragmentPath(stripe.Id)
}

// listFragments returns the header of the stripe's file on each disk that has one.
func (f *fixture) listFragments(stripe *pb.Stripe) (headers []*erasure.Header) {
	for diskIndex := range f.diskPaths {
		if header, err := fragment.ReadHeaderPrefix(disk.OSFileSystem{}, f.getFragmentPath(stripe, diskIndex)); !os.IsNotExist(err) {
			headers = append(headers, header)
		}
	}
	return headers
}

// faultFileSystem fails one chosen write operation, and tracks what a power loss would discard.
type faultFileSystem struct {
	disk.OSFileSystem
	mutex sync.Mutex
	// The operation that takes countdown from 1 to 0 returns failure.
	countdown int
	failure   error
	// unsynced has the files and directories that have changed since their last sync.
	unsynced map[string]bool
	// evictsPages enables evictions from the page cache, which are otherwise skipped as syncs are.
	evictsPages atomic.Bool
}

// cachedFile hides its descriptor from package pagecache.
type cachedFile struct{ disk.File }

func (cachedFile) Fd() uintptr { return ^uintptr(0) }

func (s *faultFileSystem) Open(path string) (disk.File, error) {
	opened, err := s.OSFileSystem.Open(path)
	if err != nil || s.evictsPages.Load() {
		return opened, err
	}
	return cachedFile{opened}, nil
}

func (s *faultFileSystem) failOperation(number int, failure error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.countdown, s.failure = number, failure
}

func (s *faultFileSystem) getState() (countdown, unsyncedCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.countdown, len(s.unsynced)
}

func (s *faultFileSystem) runOperation(operation func() error, record func()) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.countdown--; s.countdown == 0 {
		return &fs.PathError{Op: "injected", Err: s.failure}
	}
	err := operation()
	if err == nil {
		record()
	}
	return err
}

func (s *faultFileSystem) Create(path string) (created disk.File, err error) {
	err = s.runOperation(func() (err error) {
		created, err = s.OSFileSystem.Create(path)
		return err
	}, func() { s.unsynced[filepath.Dir(path)] = true })
	if err != nil {
		return nil, err
	}
	return &faultFile{created, s, path}, nil
}

func (s *faultFileSystem) Remove(path string) error {
	return s.runOperation(func() error { return os.Remove(path) }, func() {
		s.unsynced[filepath.Dir(path)] = true
		delete(s.unsynced, path)
	})
}

func (s *faultFileSystem) Rename(oldPath, newPath string) error {
	return s.runOperation(func() error { return os.Rename(oldPath, newPath) }, func() { s.unsynced[filepath.Dir(newPath)] = true })
}

func (s *faultFileSystem) MakeDirectory(path string) error {
	return s.runOperation(func() error { return s.OSFileSystem.MakeDirectory(path) }, func() { s.unsynced[filepath.Dir(path)] = true })
}

func (s *faultFileSystem) SyncDirectory(path string) error {
	return s.runOperation(func() error {
		_, err := os.Stat(path)
		return err
	}, func() { delete(s.unsynced, path) })
}

type faultFile struct {
	disk.File
	system *faultFileSystem
	path   string
}

func (f *faultFile) WriteAt(data []byte, offset int64) (size int, err error) {
	err = f.system.runOperation(func() (err error) {
		size, err = f.File.WriteAt(data, offset)
		return err
	}, func() { f.system.unsynced[f.path] = true })
	return size, err
}

// StartWrite fails like one write for each cell.
func (f *faultFile) StartWrite(cells [][]byte, offset int64) (wait func() error) {
	for range cells {
		if err := f.system.runOperation(func() error { return nil }, func() { f.system.unsynced[f.path] = true }); err != nil {
			return func() error { return err }
		}
	}
	return f.File.StartWrite(cells, offset)
}

func (f *faultFile) Sync() error {
	return f.system.runOperation(func() error { return nil }, func() { delete(f.system.unsynced, f.path) })
}
