package durabilityservice

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"google.golang.org/protobuf/proto"
)

const (
	// maxInlineCountCost index entries take about 50 ms to count.
	maxInlineCountCost = 60_000
	// countIntervalFactor limits the counts in the background to a tenth of one CPU.
	countIntervalFactor = 10
)

// countCache counts the stripes by margin, in the background if that takes long.
type countCache struct {
	// isRequested is set when a caller has found last missing or outdated.
	isRequested atomic.Bool
	last        atomic.Pointer[backgroundCount]
}

type backgroundCount struct {
	counts *pb.StripeCounts
	// impairments is the result of stripestate.DescribeImpairments.
	impairments string
	start, end  time.Time
}

// getCounts returns a message that the caller may change. It never shows counts from before a failure.
func (c *countCache) getCounts(reader kv.Reader, table *keyspace.SiteTable) (*pb.StripeCounts, error) {
	if stripestate.GetCountCost(table) <= maxInlineCountCost {
		c.last.Store(nil)
		return stripestate.CountStripes(reader, table)
	}
	last := c.last.Load()
	isValid := last != nil && last.impairments == stripestate.DescribeImpairments(table)
	if !isValid || time.Since(last.start) > countIntervalFactor*last.end.Sub(last.start) {
		c.isRequested.Store(true)
	}
	if !isValid {
		return stripestate.EstimateStripeCounts(reader, table)
	}
	counts := proto.CloneOf(last.counts)
	counts.AgeNs = int64(max(time.Since(last.start), 1))
	return counts, nil
}

func (c *countCache) countStripes(ctx context.Context, reader kv.Reader, table *keyspace.SiteTable) error {
	start := time.Now()
	counts, err := stripestate.CountStripesUntilDone(ctx, reader, table)
	if err == nil {
		c.last.Store(&backgroundCount{counts, stripestate.DescribeImpairments(table), start, time.Now()})
	}
	// A request from during the count is answered, or repeated by the next caller.
	c.isRequested.Store(false)
	return err
}

func (s *service) runStripeCounts(ctx context.Context) {
	for range timing.Repeat(ctx, controlInterval, timing.FixedDelay) {
		if !s.counts.isRequested.Load() {
			continue
		}
		state, err := s.replica.OpenSnapshot()
		if err == nil {
			err = s.counts.countStripes(ctx, state, state.Table)
			state.Close()
		}
		if err != nil && ctx.Err() == nil {
			s.logger.Warn("counting the stripes failed", "error", err)
		}
	}
}
