package logwitness

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/node"
)

const (
	sizeTableFile    = "log-sizes"
	sizeSaveInterval = time.Second
	// maxFileCount files of each node are kept. A node asks for their sizes when it starts.
	maxFileCount    = 64
	maxFileNameSize = 64
)

type sizeService struct {
	pb.UnimplementedLogSizeWitnessServer
	state     *statedir.Store
	isChanged atomic.Bool

	mutex sync.Mutex
	nodes map[string]*pb.LogSizes
}

// NewSizeService registers pb.LogSizeWitnessServer. The returned service saves the sizes.
func NewSizeService(runtime *node.Runtime) node.Service {
	saved := &pb.LogSizeTable{}
	data, err := runtime.State.Read(sizeTableFile)
	if err == nil {
		err = proto.Unmarshal(data, saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		runtime.Logger.Warn("the sizes of other nodes' logs are unreadable; other cores have them too", "error", err)
	}
	s := &sizeService{state: runtime.State, nodes: map[string]*pb.LogSizes{}}
	maps.Copy(s.nodes, saved.Nodes)
	pb.RegisterLogSizeWitnessServer(runtime.Server, s)
	// A gateway calls each core directly, without an instance epoch.
	runtime.Server.SetPublic(pb.LogSizeWitness_RaiseLogSizes_FullMethodName, pb.LogSizeWitness_GetLogSizes_FullMethodName)
	return func(ctx context.Context) error {
		for range timing.Repeat(ctx, sizeSaveInterval) {
			s.saveChanges()
		}
		s.saveChanges()
		return nil
	}
}

// saveChanges leaves a failure to its next call. The node reports failed state directories itself.
func (s *sizeService) saveChanges() {
	if !s.isChanged.Swap(false) {
		return
	}
	s.mutex.Lock()
	data, err := proto.Marshal(&pb.LogSizeTable{Nodes: s.nodes})
	s.mutex.Unlock()
	if err != nil || s.state.Write(sizeTableFile, data) != nil {
		s.isChanged.Store(true)
	}
}

func getCallerKey(ctx context.Context) (string, error) {
	caller, err := transport.RequirePeer(ctx, principal.RoleCore, principal.RoleGateway)
	return path.Join(caller.Site, string(caller.Role), caller.Name), err
}

func (s *sizeService) RaiseLogSizes(ctx context.Context, request *pb.LogSizes) (*pb.Empty, error) {
	key, err := getCallerKey(ctx)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sizes := map[string]uint64{} // Replies share the previous map.
	maps.Copy(sizes, s.nodes[key].GetSizes())
	for name, size := range request.Sizes {
		if len(name) > maxFileNameSize {
			return nil, errcode.New(errcode.Invalid, "a file name has %d bytes, expected at most %d", len(name), maxFileNameSize)
		}
		sizes[name] = max(sizes[name], size)
	}
	for _, name := range slices.Sorted(maps.Keys(sizes))[:max(len(sizes)-maxFileCount, 0)] {
		delete(sizes, name)
	}
	s.nodes[key] = &pb.LogSizes{Sizes: sizes}
	s.isChanged.Store(true)
	return &pb.Empty{}, nil
}

func (s *sizeService) GetLogSizes(ctx context.Context, _ *pb.Empty) (*pb.LogSizes, error) {
	key, err := getCallerKey(ctx)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &pb.LogSizes{Sizes: s.nodes[key].GetSizes()}, nil
}
