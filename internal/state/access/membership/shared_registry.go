package membership

import (
	"bytes"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

type decodedRegistry struct {
	encoded  []byte
	registry *pb.SiteRegistry
}

// lastRegistry is keyed by the stored bytes, so it cannot change a result.
var lastRegistry atomic.Pointer[decodedRegistry]

// getSharedRegistry is GetRegistry for a caller that does not modify the result. It decodes only a changed value.
func getSharedRegistry(reader kv.Reader) (*pb.SiteRegistry, error) {
	encoded, found, err := reader.Get([]byte(registryKey))
	if err != nil {
		return nil, err
	}
	if last := lastRegistry.Load(); found && last != nil && bytes.Equal(last.encoded, encoded) {
		return last.registry, nil
	}
	registry := &pb.SiteRegistry{}
	if !found || proto.Unmarshal(encoded, registry) != nil {
		return GetRegistry(reader) // It returns the error.
	}
	lastRegistry.Store(&decodedRegistry{bytes.Clone(encoded), registry})
	return registry, nil
}
