package repair_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/repair"
)

func TestPassesOverlapByOneBatchAndStopAtAnError(t *testing.T) {
	const failingPass = 3
	var passCount, appliedCount atomic.Uint64
	planned, refusal := make(chan struct{}, failingPass), errors.New("no leader")
	_, err := repair.RunPasses(func() (repair.Plan, error) {
		number := passCount.Add(1)
		require.GreaterOrEqual(t, appliedCount.Load()+2, number)
		if number > 1 {
			planned <- struct{}{}
		}
		return repair.Plan{Commands: []*pb.DurabilityCommand{{}}, IsFull: true}, nil
	}, func(*pb.DurabilityCommand) error {
		<-planned
		if appliedCount.Add(1) == failingPass {
			return refusal
		}
		return nil
	})
	require.ErrorIs(t, err, refusal)
	require.EqualValues(t, failingPass, appliedCount.Load())
}
