//go:build linux

package agent

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/consensus/consensustest"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/network/origin"
	"github.com/fedstore/fedstore/internal/network/profile"
	"github.com/fedstore/fedstore/internal/server/agent/collections"
	"github.com/fedstore/fedstore/internal/server/core/catalog"
	"github.com/fedstore/fedstore/internal/server/core/keyservice"
	"github.com/fedstore/fedstore/internal/state/access"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/membership/membershiptest"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/index"
)

const (
	site           = consensustest.Site
	collectionName = "data"
)

var agentPrincipal = principal.Principal{Site: site, Role: principal.RoleAgent, Name: "lab"}

// fixture is a real core and gateway with an agent that publishes for alice.
type fixture struct {
	t                 testing.TB
	federation        *transporttest.Federation
	alice, bob        *profile.Profile
	publishRoot, root string
	stateDirectories  []string
	rescanInterval    string
	agent             *transporttest.Server
	membership        membershiptest.Builder
	replica           *consensus.Node
}

// newFixture passes the core's server to each of registerServices before it starts.
func newFixture(t testing.TB, registerServices ...func(grpc.ServiceRegistrar)) *fixture {
	publishRoot, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	f := &fixture{t: t, publishRoot: publishRoot, root: filepath.Join(publishRoot, "data"), stateDirectories: []string{t.TempDir(), t.TempDir()}}
	require.NoError(t, os.Mkdir(f.root, 0o755))
	replica := consensustest.StartSingleNode(t, []kv.ApplyFunc{access.Apply, durability.Apply, index.Apply})
	builder := membershiptest.Builder{T: t, Execute: func(command *pb.MembershipCommand) ([]byte, error) {
		encoded, err := membership.EncodeCommand(command)
		require.NoError(t, err)
		result, err := replica.Propose(t.Context(), consensus.Proposal{Group: raftgroup.Access, Command: encoded})
		return result.Value, err
	}}
	builder.CreateFederation(1, &pb.Site{Name: site})
	builder.AddUser(site, "alice")
	builder.AddUser(site, "bob")
	builder.AddPublisher(site, agentPrincipal.Name, "alice")
	f.membership, f.replica = builder, replica

	f.federation = transporttest.NewFederation(t, site)
	core := f.federation.NewServer(principal.Principal{Site: site, Role: principal.RoleCore, Name: "core"})
	service, _ := catalog.New(core.Runtime, replica, keyservice.NewMonitor(core.Runtime, replica), nil)
	for _, registerService := range registerServices {
		registerService(core.Runtime.Server)
	}
	core.Start(service)
	f.startAgent()
	return f
}

// startAgent stops the agent if it runs, and starts it with the fixture's directories.
func (f *fixture) startAgent() {
	if f.agent != nil {
		f.agent.Stop()
	}
	f.agent = f.federation.NewServer(agentPrincipal)
	f.agent.Runtime.Config.PublishRoots, f.agent.Runtime.Config.StateDirectories = []string{f.publishRoot}, f.stateDirectories
	f.agent.Runtime.Config.RescanInterval = f.rescanInterval
	service, err := New(f.agent.Runtime)
	require.NoError(f.t, err)
	f.agent.Start(service)
	f.alice = f.federation.NewProfile(principal.Principal{Site: site, Role: principal.RoleUser, Name: "alice"})
	f.bob = f.federation.NewProfile(principal.Principal{Site: site, Role: principal.RoleUser, Name: "bob"})
	// After a restart, the gateway may at first have only the connections of the previous agent.
	require.Eventually(f.t, func() bool {
		return errcode.Get(f.readOrigin(f.alice, &pb.ReadOriginRequest{}, nil, nil)) != errcode.Unavailable
	}, time.Minute, 10*time.Millisecond)
}

func generateBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func getHexHash(data []byte) string {
	hash := content.Sum(data)
	return hex.EncodeToString(hash[:])
}

func (f *fixture) writeFile(path string, data []byte) {
	path = filepath.Join(f.root, path)
	require.NoError(f.t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(f.t, os.WriteFile(path, data, 0o644))
}

// overwriteByte changes one byte in place, and keeps the file's size and mtime.
func (f *fixture) overwriteByte(path string, data []byte, offset int) []byte {
	path = filepath.Join(f.root, path)
	info, err := os.Stat(path)
	require.NoError(f.t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(f.t, err)
	defer file.Close()
	data = bytes.Clone(data)
	data[offset]++
	_, err = file.WriteAt(data[offset:offset+1], int64(offset))
	require.NoError(f.t, errors.Join(err, os.Chtimes(path, info.ModTime(), info.ModTime())))
	return data
}

// callPublish returns the final counts with all failures and warnings.
func (f *fixture) callPublish(user *profile.Profile, request *pb.PublishRequest) (*pb.PublishProgress, error) {
	connection, err := user.Dialer.GetConnection(f.agent.Target, "")
	require.NoError(f.t, err)
	stream, err := pb.NewAgentClient(connection).Publish(f.t.Context(), request)
	result := &pb.PublishProgress{}
	for err == nil {
		var progress *pb.PublishProgress
		if progress, err = stream.Recv(); err == nil {
			progress.Failures, progress.Warnings = append(result.Failures, progress.Failures...), append(result.Warnings, progress.Warnings...)
			result = progress
		}
	}
	if errors.Is(err, io.EOF) {
		return result, nil
	}
	return result, errcode.FromRPC(err)
}

func (f *fixture) newRequest() *pb.PublishRequest {
	return &pb.PublishRequest{Name: collectionName, Root: []byte(f.root)}
}

func (f *fixture) requirePublish() *pb.PublishProgress {
	result, err := f.callPublish(f.alice, f.newRequest())
	require.NoError(f.t, err)
	require.Empty(f.t, result.Failures)
	return result
}

func (f *fixture) listFiles() map[string]*pb.FileVersion {
	files := map[string]*pb.FileVersion{}
	for entry, err := range (&collections.Registry{BulkCatalog: pb.NewCatalogClient(f.alice.Core)}).ListEntries(f.t.Context(), &pb.ListRequest{Name: collectionName}) {
		require.NoError(f.t, err)
		files[string(entry.Path)] = entry.File
	}
	return files
}

// waitUntilIndexed polls until the index has exactly the expected contents.
func (f *fixture) waitUntilIndexed(expected map[string][]byte) {
	require.EventuallyWithT(f.t, func(collect *assert.CollectT) { f.checkIndex(collect, expected) }, time.Minute, 20*time.Millisecond)
}

func (f *fixture) checkIndex(t require.TestingT, expected map[string][]byte) {
	expectedHashes, actualHashes := map[string]string{}, map[string]string{}
	for path, data := range expected {
		expectedHashes[path] = getHexHash(data)
	}
	for path, file := range f.listFiles() {
		actualHashes[path] = hex.EncodeToString(file.Hash)
	}
	require.Equal(t, expectedHashes, actualHashes)
}

func (f *fixture) readOrigin(user *profile.Profile, request *pb.ReadOriginRequest, visit func(int, uint64, []byte) error, fail func(int, error)) error {
	encoded, err := proto.Marshal(request)
	if err != nil {
		return err
	}
	body, err := user.Dialer.DoBulk(f.t.Context(), f.agent.Target, http.MethodPost, origin.Path, bytes.NewReader(encoded), int64(len(encoded)))
	if err != nil {
		return err
	}
	defer body.Close()
	return origin.ReadResponse(body, request, visit, fail)
}

// readFile returns the bytes that the agent released, and the error of the request or of the run.
func (f *fixture) readFile(user *profile.Profile, file *pb.FileVersion) (data []byte, runErr error) {
	request := &pb.ReadOriginRequest{Name: collectionName, Runs: []*pb.BlockRun{{File: file, BlockCount: content.GetBlockCount(file.Size)}}}
	err := f.readOrigin(user, request, func(_ int, _ uint64, block []byte) error {
		data = append(data, block...)
		return nil
	}, func(_ int, err error) { runErr = err })
	return data, errors.Join(err, runErr)
}

func (f *fixture) requireServed(expected map[string][]byte) {
	f.checkIndex(f.t, expected)
	for path, file := range f.listFiles() {
		data, err := f.readFile(f.alice, file)
		require.NoError(f.t, err, "%q", path)
		require.True(f.t, bytes.Equal(expected[path], data), "%q", path)
	}
}
