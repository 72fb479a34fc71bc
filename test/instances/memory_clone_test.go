package instances

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/server/node"
)

// checkMemoryClone claims as a copy of the memory of process would: with its instance, and with its credentials,
// which the configuration at clonePath has.
func (f *federation) checkMemoryClone(t *testing.T, process, clonePath string) {
	configuration, err := config.LoadNode(clonePath)
	require.NoError(t, err)
	runtime, err := node.Open(configuration, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer runtime.Close()
	sendClaim := func(claim *pb.ClaimEpochRequest) *pb.ClaimEpochResponse {
		claim.IsFenced = true // As in the memory of a holder.
		response, err := pb.NewInstancesClient(runtime.Core).ClaimEpoch(t.Context(), claim)
		require.NoError(t, err)
		return response
	}
	getHolder := func() *pb.Instance {
		return sendClaim(&pb.ClaimEpochRequest{Instance: &pb.Instance{Id: "observer"}}).Holder
	}

	t.Log("A process that finds a copy of its memory ahead of it takes a new epoch, which fences that copy.")
	copied := getHolder()
	require.NotZero(t, sendClaim(&pb.ClaimEpochRequest{Instance: copied, SequenceNumber: 1000, Nonce: 1}).Epoch)
	simtest.WaitUntil(t, func() error {
		if getHolder().Id == copied.Id {
			return fmt.Errorf("the copied instance %s still holds the epoch", copied.Id)
		}
		return nil
	})
	response := sendClaim(&pb.ClaimEpochRequest{Instance: copied, SequenceNumber: 1001, Nonce: 2})
	require.Zero(t, response.Epoch)
	require.NotEqual(t, principal.GetCopyID(copied), principal.GetCopyID(response.Holder))
}
