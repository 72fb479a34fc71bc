package federation

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// A restore that was a mistake is undone by resetting the cores that follow it. Its directory has a higher version
// than any of the surviving history, so whoever has cached it must be told to go back.

// findReplacementDirectory returns the applied directory if cachedVersion is of a later history, although a
// majority confirms this core's history and no peer follows another. Otherwise it returns nil.
func (s *service) findReplacementDirectory(cachedVersion uint64) *pb.Directory {
	if !raftgroup.IsLaterHistory(cachedVersion, s.replica.GetAppliedIndex(raftgroup.Access)) ||
		s.replica.GetStaleness(raftgroup.Access) >= maxDirectoryStaleness || s.replica.HasPeerWithOtherHistory() {
		return nil
	}
	directory, _ := membership.GetDirectory(s.replica.GetReader(raftgroup.Access)) // The caller asks again.
	return directory
}

// CheckHistory implements pb.HistoriesServer.
func (s *service) CheckHistory(_ context.Context, request *pb.CheckHistoryRequest) (*pb.CheckHistoryResponse, error) {
	return &pb.CheckHistoryResponse{Replacement: s.findReplacementDirectory(request.LogIndex)}, nil
}

// runHistoryChecks replaces this core's own cached directory, which restarts the node.
func (s *service) runHistoryChecks(ctx context.Context) {
	for range timing.Repeat(ctx, detectorInterval, timing.FixedDelay) {
		replacement := s.findReplacementDirectory(s.runtime.Trust.GetDirectory().GetVersion())
		if err := s.runtime.Trust.AbandonHistory(replacement); err != nil {
			s.runtime.Logger.Warn("cannot replace the directory of an undone restore", "error", err)
		}
	}
}
