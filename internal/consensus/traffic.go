package consensus

import (
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// envelopeFramingSize is the gRPC, HTTP/2 and TLS headers of an envelope that is sent alone.
const envelopeFramingSize = 5 + 9 + 22

type trafficCounters struct{ sentBytes, receivedBytes atomic.Uint64 }

func getWireSize(envelope *pb.RaftEnvelope) uint64 {
	return uint64(proto.Size(envelope)) + envelopeFramingSize
}

// GetTraffic returns the bytes of the envelopes exchanged with other cores since Open, which excludes snapshots.
func (n *Node) GetTraffic() (sentBytes, receivedBytes uint64) {
	return n.traffic.sentBytes.Load(), n.traffic.receivedBytes.Load()
}
