package recovery

import (
	"context"
	"sync"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// compareRunningHashes marks each source that differs from a running core at the source's own log indexes. A core knows
// its recent running hashes, so this finds a divergence that no two replicas have had the occasion to notice.
func compareRunningHashes(ctx context.Context, reports []*survivorReport, chosen *source) {
	ctx, cancel := context.WithTimeout(ctx, diskReadTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var mutex sync.Mutex
	for _, report := range reports {
		if report.raftClient == nil || len(report.sources) == 0 {
			continue
		}
		for _, other := range append(listSources(reports), chosen) {
			calls.Go(func() {
				if other.hasSameLineage(report.sources[0]) && other.differsFrom(ctx, report.raftClient) {
					mutex.Lock()
					defer mutex.Unlock()
					other.hasMismatch = true
				}
			})
		}
	}
	calls.Wait()
}

// differsFrom is false if core does not know its hashes at the indexes of s.
func (s *source) differsFrom(ctx context.Context, core pb.RaftClient) bool {
	request := &pb.RaftHashRequest{}
	for _, state := range s.states {
		request.Indexes = append(request.Indexes, state.GetIndex())
	}
	response, _ := core.GetHashes(ctx, request) // A core that fails afterwards counts as silent, or supplies no group.
	for group, hash := range response.GetHashes()[:min(len(response.GetHashes()), len(s.states))] {
		if state := s.states[group]; hash.Index != 0 && hash.Index == state.GetIndex() && hash.Hash != state.GetRunningHash() {
			return true
		}
	}
	return false
}
