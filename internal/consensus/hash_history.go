package consensus

import (
	"sort"
	"sync"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

// maxHashPointCount points take 1 MiB, and cover a replica that lags by 13 s at 5,000 entries a second.
const maxHashPointCount = 1 << 16

// hashHistory holds a group's running hash at its recent indexes. It is safe for concurrent use.
type hashHistory struct {
	mutex sync.Mutex
	// points is ascending, and valid up to lastIndex. Before the activation the hash is 0, so a
	// replica that has rejected the activation differs from one that has not.
	points    []protocol.HashPoint
	lastIndex uint64
}

func (h *hashHistory) resetPoints(state *pb.RaftAppliedState) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.points, h.lastIndex = nil, state.GetIndex()
	if state != nil {
		h.points = []protocol.HashPoint{{Index: state.GetIndex(), Hash: state.GetRunningHash()}}
	}
}

func (h *hashHistory) addPoints(points []protocol.HashPoint, lastIndex uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.points, h.lastIndex = append(h.points, points...), lastIndex
	h.points = h.points[max(len(h.points)-maxHashPointCount, 0):]
}

// getHash returns the hash at the lower of maxIndex and the last index.
func (h *hashHistory) getHash(maxIndex uint64) *pb.RaftHash {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	index := min(maxIndex, h.lastIndex)
	count := sort.Search(len(h.points), func(i int) bool { return h.points[i].Index > index })
	if count == 0 {
		return &pb.RaftHash{IsEmpty: h.lastIndex == 0}
	}
	return &pb.RaftHash{Index: index, Hash: h.points[count-1].Hash}
}
