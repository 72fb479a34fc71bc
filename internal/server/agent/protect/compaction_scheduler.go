package protect

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// planRun is one execution of a plan. Its goroutine sets the fields after isOverlapped.
type planRun struct {
	plan *pb.CompactionPlan
	// isOverlapped is set if another plan has run at the same time.
	isOverlapped bool
	failures     []sourceFailure
	switched     *pb.CompactProgress
	err          error
}

// planScheduler requests the plans of one Compaction, and runs several at a time. Only one goroutine uses it.
type planScheduler struct {
	*compactor
	maxRunningCount int
	running         []*planRun
	finished        chan *planRun
	// firstFailure tells why the first skipped stripe could not be copied.
	firstFailure    error
	refusalByRegion map[string]error
	conflictCount   int
}

// runPlans returns nil once the core has no plan although none is running. After an error, some may be running.
func (s *planScheduler) runPlans(ctx context.Context) error {
	for len(s.Request.SkippedStripeIds) < maxSkippedStripeCount {
		if len(s.finished) > 0 || !s.canStartPlan() {
			if err := s.finishRun(ctx); err != nil {
				return err
			}
			continue
		}
		response, err := s.requestPlan(ctx)
		switch {
		case err != nil:
			return errcode.FromRPC(err)
		case response.Plan != nil:
			s.startRun(ctx, response.Plan)
		case response.HasMore:
			s.conflictCount = 0
			s.ReportWork()
		case len(s.running) > 0:
			// Their targets may merge, and their sources are planned again after a conflict.
			for len(s.running) > 0 {
				if err := s.finishRun(ctx); err != nil {
					return err
				}
			}
		case response.LostStripeId != 0:
			return newLostStripeError(response.LostStripeId, s.Compaction)
		case response.Blocker != "":
			return cmp.Or(s.firstFailure, errcode.New(errcode.Unavailable, "cannot compact: %s", response.Blocker))
		default:
			return nil
		}
	}
	return nil
}

func (s *planScheduler) canStartPlan() bool {
	var runningBytes uint64
	for _, run := range s.running {
		for _, target := range run.plan.Targets {
			runningBytes += target.PayloadSize
		}
	}
	return len(s.running) < s.maxRunningCount && runningBytes < maxRunningBytes
}

// requestPlan asks for a plan without the sources of the running ones.
func (s *planScheduler) requestPlan(ctx context.Context) (*pb.PlanCompactionResponse, error) {
	request := proto.CloneOf(s.Request)
	for _, run := range s.running {
		request.SkippedStripeIds = append(request.SkippedStripeIds, listStripeIDs(run.plan.Sources)...)
	}
	response, err := CallBehindBacklog(ctx, s.getBacklog(), s.core.PlanCompaction, request)
	if err != nil {
		return nil, err
	}
	s.Request.LastStripeId = cmp.Or(s.Request.LastStripeId, response.LastStripeId)
	if response.UnsaltedCursors != nil {
		s.Request.UnsaltedCursors = response.UnsaltedCursors
	}
	return response, nil
}

func (s *planScheduler) startRun(ctx context.Context, plan *pb.CompactionPlan) {
	started := &planRun{plan: plan}
	s.running = append(s.running, started)
	for _, run := range s.running {
		run.isOverlapped = len(s.running) > 1
	}
	go func() {
		started.err = s.runPlan(ctx, started)
		s.finished <- started
	}()
}

// finishRun waits for one of the running plans. It returns an error if the compaction must end.
func (s *planScheduler) finishRun(ctx context.Context) error {
	run := <-s.finished
	s.running = slices.DeleteFunc(s.running, func(other *planRun) bool { return other == run })
	if run.switched != nil && s.ReportSwitch != nil {
		s.ReportSwitch(run.switched)
	}
	for _, failure := range run.failures {
		s.Request.SkippedStripeIds = append(s.Request.SkippedStripeIds, failure.stripeID)
		s.firstFailure = cmp.Or(s.firstFailure, s.confirmFailure(ctx, failure))
	}
	code := errcode.Get(run.err)
	if run.isOverlapped && (code == errcode.Placement || code == errcode.Conflict) {
		// Another plan may have taken the room, or have changed what this one read.
		s.maxRunningCount = 1
		return nil
	}
	if len(run.failures) == 0 {
		s.refusalByRegion[run.plan.Sources[0].Region] = errcode.FromRPC(run.err)
	}
	if run.err == nil || code == errcode.Placement && halveSourceCount(s.Request, run.plan) {
		s.conflictCount = 0
		s.ReportWork()
	} else if s.conflictCount++; code != errcode.Conflict {
		return errcode.FromRPC(run.err)
	} else if s.conflictCount == maxConflictCount {
		return errcode.New(errcode.Unavailable, "concurrent changes keep overtaking the compaction: %s", run.err.Error())
	}
	return nil
}

// halveSourceCount limits the next plans in the region of a refused one, down to none. It reports false for a
// narrowing, which fails as a whole, and if the core ignores the limit.
func halveSourceCount(request *pb.PlanCompactionRequest, refused *pb.CompactionPlan) bool {
	region, sourceCount := refused.Sources[0].Region, uint32(len(refused.Sources))
	if limit, isLimited := request.MaxSourceCounts[region]; request.Narrowing != nil || isLimited && sourceCount > limit {
		return false
	}
	if request.MaxSourceCounts == nil {
		request.MaxSourceCounts = map[string]uint32{}
	}
	request.MaxSourceCounts[region] = sourceCount / 2
	return true
}
