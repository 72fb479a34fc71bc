package durabilityservice

import (
	"context"
	"time"

	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

// migrationInterval separates the leader's checks for stripes without a summary.
const migrationInterval = time.Second

// runSummaryMigration summarizes the stripes of version 1 while this core leads the durability group.
func (s *service) runSummaryMigration(ctx context.Context) {
	for range timing.Repeat(ctx, migrationInterval, timing.FixedDelay) {
		for hasMore := true; hasMore && s.replica.IsLeader(raftgroup.Durability); {
			var err error
			if hasMore, err = s.summarizeStripes(ctx); err != nil && ctx.Err() == nil {
				s.logger.Warn("summarizing the stripes of version 1 failed", "error", err)
			}
		}
	}
}

// summarizeStripes handles one batch, and reports whether it made progress.
func (s *service) summarizeStripes(ctx context.Context) (bool, error) {
	if isNeeded, err := contentstate.NeedsSummaries(s.replica.GetReader(raftgroup.Durability)); !isNeeded {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, local.PassTimeout)
	defer cancel()
	err := s.replica.ProposeAndApply(ctx, contentstate.NewSummarizeCommand())
	return err == nil, err
}
