package health

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
)

// maxEvidenceAge exceeds the difference between the durations of two checks that wait for no failed node.
const maxEvidenceAge = PingInterval

// Check asks other nodes, and may wait for them.
type Check func(context.Context) error

// RunChecks runs finalCheck as if it followed otherChecks. It runs beside them, and again if they have outlasted it by
// maxEvidenceAge, because a node that it has heard may have failed meanwhile.
func RunChecks(ctx context.Context, finalCheck Check, otherChecks ...Check) error {
	checks, checkContext := errgroup.WithContext(ctx)
	var endTime time.Time
	checks.Go(func() error {
		err := finalCheck(checkContext)
		endTime = time.Now()
		return err
	})
	for _, check := range otherChecks {
		checks.Go(func() error { return check(checkContext) })
	}
	if err := checks.Wait(); err != nil || time.Since(endTime) < maxEvidenceAge {
		return err
	}
	return finalCheck(ctx)
}
