package transport

import (
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

// rpcLimits are what gRPC enforces for some kinds of callers before it decodes a request.
type rpcLimits struct {
	// maxMessageSize and windowSize are in bytes, for one stream.
	maxMessageSize, windowSize int
	// maxCallCount bounds the open calls of one principal, or of all unidentified callers. With 0,
	// neither calls nor the elements of a request are counted.
	maxCallCount int
	// After maxConnectionAge the client must reconnect for further calls. 0 is unlimited.
	maxConnectionAge time.Duration
	workerCount      uint32
}

// The indexes of allRPCLimits.
const (
	unidentifiedLimits = iota
	clientLimits
	siteNodeLimits
)

var allRPCLimits = [...]rpcLimits{
	// The age lets a node of a site that was admitted after its handshake reach its own limits.
	unidentifiedLimits: {maxMessageSize: 2 << 20, windowSize: 1 << 20, maxCallCount: 512, maxConnectionAge: 20 * time.Second},
	// A larger request would not fit in a Raft command.
	clientLimits: {
		maxMessageSize: MaxMessageSize / 4, windowSize: streamWindowSize, maxCallCount: 1024, workerCount: streamWorkerCount,
	},
	siteNodeLimits: {maxMessageSize: MaxMessageSize, windowSize: streamWindowSize, workerCount: streamWorkerCount},
}

const (
	// ConnectionAgeGrace is how long calls may continue after maxConnectionAge. It bounds a sign-in, which is one
	// call of an unidentified caller.
	ConnectionAgeGrace = 16 * time.Minute
	// maxElementCount bounds the nested messages and list elements of a request. Two bytes on the
	// wire can decode to a hundred.
	maxElementCount = 1 << 20
)

func getLimitsIndex(kind callerKind) int {
	switch kind {
	case kindCore, kindSiteNode:
		return siteNodeLimits
	case kindUser, kindAgent:
		return clientLimits
	default:
		return unidentifiedLimits
	}
}

// limitCalls counts health checks apart from other calls. A client takes a node that refuses one for unreachable, and
// repeats its open calls, which adds to an overload.
func limitCalls(maxCallCount int) tap.ServerInHandle {
	calls, healthChecks := newCallCounter(maxCallCount), newCallCounter(maxCallCount)
	return func(ctx context.Context, info *tap.Info) (context.Context, error) {
		if info.FullMethodName == grpc_health_v1.Health_Check_FullMethodName {
			return ctx, healthChecks.admitCall(ctx)
		}
		return ctx, calls.admitCall(ctx)
	}
}

// callCounter bounds the open calls of each owner.
type callCounter struct {
	maxCallCount int
	mutex        sync.Mutex
	counts       map[owner]int
}

func newCallCounter(maxCallCount int) *callCounter {
	return &callCounter{maxCallCount: maxCallCount, counts: map[owner]int{}}
}

// admitCall counts a call until ctx ends. It runs in a tap.ServerInHandle, so it must not block.
func (c *callCounter) admitCall(ctx context.Context) error {
	caller := getCaller(ctx).owner
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.counts[caller] == c.maxCallCount {
		return errcode.New(errcode.Unavailable, "the caller has %d open calls at this node, which is the limit", c.maxCallCount)
	}
	c.counts[caller]++
	context.AfterFunc(ctx, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.counts[caller]--
		if c.counts[caller] == 0 {
			delete(c.counts, caller)
		}
	})
	return nil
}

// countingCodec refuses a request with more than maxElementCount elements before it is decoded.
type countingCodec struct{ encoding.CodecV2 }

func newCountingCodec() countingCodec { return countingCodec{encoding.GetCodecV2(protocodec.Name)} }

func (c countingCodec) Unmarshal(data mem.BufferSlice, value any) error {
	if message, isMessage := value.(proto.Message); isMessage && data.Len() > maxElementCount {
		buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
		defer buffer.Free()
		if countElements(buffer.ReadOnlyData(), message.ProtoReflect().Descriptor(), 0) > maxElementCount {
			return fmt.Errorf("the request has more than %d elements, which is the limit", maxElementCount)
		}
		data = mem.BufferSlice{buffer}
	}
	return c.CodecV2.Unmarshal(data, value)
}

// countElements returns the number of nested messages and unpacked list elements in an encoded
// message. It stops at malformed input or excessive depth, which the decoder then refuses.
func countElements(data []byte, message protoreflect.MessageDescriptor, depth int) (count int) {
	for len(data) > 0 && count <= maxElementCount && depth <= protowire.DefaultRecursionLimit {
		number, wireType, size := protowire.ConsumeField(data)
		if size < 0 {
			break
		}
		switch field := message.Fields().ByNumber(number); {
		case field == nil:
		case field.Message() != nil && wireType == protowire.BytesType:
			_, _, tagSize := protowire.ConsumeTag(data)
			nested, _ := protowire.ConsumeBytes(data[tagSize:])
			count += 1 + countElements(nested, field.Message(), depth+1)
		case field.IsList():
			count++
		}
		data = data[size:]
	}
	return count
}
