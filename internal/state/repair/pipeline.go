package repair

import (
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// RunPasses plans passes and applies their commands until one is not full, and returns the delay
// before the next call. applyCommand returns once planPass would observe the command.
//
// The pass after a full one is planned while that one is applied. It starts at later stripes, and
// exceeds the windows by at most one batch.
func RunPasses(planPass func() (Plan, error), applyCommand func(*pb.DurabilityCommand) error) (time.Duration, error) {
	var applying errgroup.Group
	for {
		plan, err := planPass()
		if err := errors.Join(err, applying.Wait()); err != nil {
			return 0, err
		}
		for _, command := range plan.Commands {
			applying.Go(func() error { return applyCommand(command) })
		}
		if !plan.IsFull {
			return plan.GetDelay(), applying.Wait()
		}
	}
}
