package federation

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
)

const testHolderID = "holder"

var testStore = principal.Principal{Site: "site01", Role: principal.RoleStore, Name: "store"}

func newHolderClaim(sequenceNumber, nonce uint64) *pb.ClaimEpochRequest {
	return &pb.ClaimEpochRequest{Instance: &pb.Instance{Id: testHolderID}, SequenceNumber: sequenceNumber, Nonce: nonce}
}

func TestOneProcessIsNeverReportedAsDuplicated(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cores, sent := []*claimTracker{{}, {}, {}}, []*pb.ClaimEpochRequest{newHolderClaim(1, 1)}
		for range 100 {
			core, current := rapid.SampledFrom(cores).Draw(t, "core"), sent[len(sent)-1]
			switch rapid.SampledFrom([]string{"response", "lost", "delayed", "restart", "stale", "clone"}).Draw(t, "event") {
			case "response":
				require.False(t, core.recordClaim(testStore, testHolderID, current))
				sent = append(sent, newHolderClaim(current.SequenceNumber+1, rapid.Uint64().Draw(t, "nonce")))
			case "lost":
				core.recordClaim(testStore, testHolderID, current)
			case "delayed":
				core.recordClaim(testStore, testHolderID, rapid.SampledFrom(sent).Draw(t, "claim"))
			case "restart":
				core.lastClaims = nil
			case "stale":
				require.False(t, core.recordClaim(testStore, "", current))
			case "clone":
				claim := &pb.ClaimEpochRequest{Instance: &pb.Instance{Id: "clone of the disks"}, SequenceNumber: 1000}
				require.False(t, core.recordClaim(testStore, testHolderID, claim))
			}
		}
	})
}

func TestSecondProcessOfAnInstanceIsDetected(t *testing.T) {
	var tracker claimTracker
	require.False(t, tracker.recordClaim(testStore, testHolderID, newHolderClaim(5, 50)))
	require.True(t, tracker.recordClaim(testStore, testHolderID, newHolderClaim(5, 51)), "a concurrent clone")
	require.True(t, tracker.recordClaim(testStore, testHolderID, newHolderClaim(4, 40)), "a reverted process")
	require.False(t, tracker.recordClaim(testStore, testHolderID, newHolderClaim(6, 60)))
	require.False(t, tracker.recordClaim(testStore, testHolderID, &pb.ClaimEpochRequest{
		Instance: &pb.Instance{Id: "successor"}, SequenceNumber: 1, DuplicatedInstanceId: testHolderID,
	}))
	require.True(t, tracker.recordClaim(testStore, testHolderID, newHolderClaim(7, 70)), "the copy that was ahead")
}

func TestCoreReportsTheClaimsThatItMayHaveMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tracker claimTracker
		hasGap := func(sequenceNumber uint64) bool {
			require.False(t, tracker.recordClaim(testStore, testHolderID, newHolderClaim(sequenceNumber, sequenceNumber)))
			return tracker.hasClaimGap(testStore)
		}
		require.True(t, hasGap(4), "after the core's restart")
		require.True(t, hasGap(4), "after a lost response")
		require.False(t, hasGap(5))
		require.True(t, hasGap(7), "after a claim at another core")
		require.False(t, hasGap(8))
		time.Sleep(maxClaimGap + time.Second)
		require.True(t, hasGap(9), "after a period in which another core may have been used")
	})
}
