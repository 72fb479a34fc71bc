package repair

import (
	"context"
	"errors"
	"time"

	"github.com/fedstore/fedstore/internal/base/timing"
)

// supersededPollInterval bounds the budget that a superseded decode wastes.
const supersededPollInterval = 250 * time.Millisecond

var errRepairSuperseded = errors.New("the repair was superseded")

// cancelIfSuperseded calls cancel once the repair reserved at logIndex is no longer pending. That happens
// when a second site is declared lost, and one shared decode replaces the repairs of both groups.
func (e *Executor) cancelIfSuperseded(ctx context.Context, cancel context.CancelCauseFunc, stripeID, logIndex uint64) {
	for range timing.Repeat(ctx, supersededPollInterval, timing.FixedDelay) {
		if view, err := e.views.GetView(ctx, stripeID, logIndex); err == nil && view.Pending.GetLogIndex() != logIndex {
			cancel(errRepairSuperseded)
		}
	}
}
