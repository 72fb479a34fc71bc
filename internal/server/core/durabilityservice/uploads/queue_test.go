package uploads

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	linkRate  = 12_000_000
	largeSize = 1 << 30

	waiting, sending, ended = pb.AdmitUploadRequest_STATE_WAITING, pb.AdmitUploadRequest_STATE_SENDING, pb.AdmitUploadRequest_STATE_ENDED
)

// reportUploads reports the stripes from firstID to lastID of owner, and returns those that are admitted.
func reportUploads(q *queue, owner string, firstID, lastID uint64, request *pb.AdmitUploadRequest) (admittedIDs []uint64) {
	for request.StripeId = firstID; request.StripeId <= lastID; request.StripeId++ {
		select {
		case <-q.updateUpload(&pb.Publisher{Id: request.StripeId, Owner: owner}, "", request, linkRate):
			admittedIDs = append(admittedIDs, request.StripeId)
		default:
		}
	}
	return admittedIDs
}

func requestSlots(q *queue, owner string, firstID, lastID uint64) []uint64 {
	return reportUploads(q, owner, firstID, lastID, &pb.AdmitUploadRequest{State: waiting, PayloadSize: largeSize})
}

func reportRates(q *queue, firstID, lastID, bytesPerSecond uint64) {
	reportUploads(q, "alice", firstID, lastID, &pb.AdmitUploadRequest{State: sending, PayloadSize: largeSize, BytesPerSecond: bytesPerSecond})
}

func TestFreeSlotsGoToTheOwnerWithTheFewest(t *testing.T) {
	var q queue
	require.Equal(t, []uint64{1, 2, 3}, requestSlots(&q, "alice", 1, 50))
	require.Empty(t, requestSlots(&q, "bob", 51, 52))
	require.EqualValues(t, 3, q.countSenders())
	reportUploads(&q, "alice", 1, 2, &pb.AdmitUploadRequest{State: ended})
	require.Equal(t, []uint64{4}, requestSlots(&q, "alice", 4, 50))
	require.Equal(t, []uint64{51}, requestSlots(&q, "bob", 51, 52))
}

func TestSmallerStripesDoNotWaitForLargeOnes(t *testing.T) {
	var q queue
	requestSlots(&q, "alice", 1, 50)
	require.Equal(t, []uint64{51, 52, 53}, reportUploads(&q, "alice", 51, 60, &pb.AdmitUploadRequest{PayloadSize: minLargeSize - 1}))
}

func TestSlowUploadsAdmitMoreUpToABound(t *testing.T) {
	var q queue
	requestSlots(&q, "alice", 1, 50)
	reportRates(&q, 1, 3, linkRate/4)
	require.Empty(t, requestSlots(&q, "alice", 4, 50))
	reportRates(&q, 1, 3, linkRate/5)
	require.Equal(t, []uint64{4}, requestSlots(&q, "alice", 4, 50))
	reportRates(&q, 1, maxSlowCount-1, 0)
	require.Equal(t, []uint64{12}, requestSlots(&q, "alice", 12, 50))
	reportRates(&q, 12, 12, 0)
	require.Empty(t, requestSlots(&q, "alice", 13, 50))
}

func TestLocallyLimitedUploadsBlockOthersOnlyByTheirRates(t *testing.T) {
	var q queue
	request := &pb.AdmitUploadRequest{State: sending, PayloadSize: largeSize, IsLimitedLocally: true}
	reportUploads(&q, "alice", 1, 2*maxSlowCount, request)
	require.Equal(t, []uint64{51}, requestSlots(&q, "bob", 51, 51))
	require.EqualValues(t, 1, q.countSenders())
	request.BytesPerSecond = linkRate / maxSlowCount
	reportUploads(&q, "alice", 1, maxSlowCount, request)
	require.Empty(t, requestSlots(&q, "bob", 52, 52))
}

// countAdmitted reports stripeCount stripes, and returns how many of the queue's uploads are then admitted.
func countAdmitted(q *queue, request *pb.AdmitUploadRequest, stripeCount, linkBytesPerSecond uint64) int {
	for request.StripeId = 1; request.StripeId <= stripeCount; request.StripeId++ {
		q.updateUpload(&pb.Publisher{}, "", request, linkBytesPerSecond)
	}
	return slices.IndexFunc(q.uploads, func(u *upload) bool { return !u.isAdmitted })
}

func TestOnlyMeasuredRatesRaiseTheBoundOnAFastLink(t *testing.T) {
	const fastRate = 1_250_000_000
	var q queue
	require.Equal(t, maxSlowCount, countAdmitted(&q, &pb.AdmitUploadRequest{State: waiting}, 100, fastRate))
	require.Equal(t, maxSlowCount, countAdmitted(&q, &pb.AdmitUploadRequest{State: sending, BytesPerSecond: 1_000_000}, maxSlowCount, fastRate))
	require.Equal(t, 48, countAdmitted(&q, &pb.AdmitUploadRequest{State: sending, BytesPerSecond: 12_000_000}, maxSlowCount, fastRate))
}

func TestRatesBeyondTheDeclaredOneRaiseTheBound(t *testing.T) {
	const declaredRate = 125_000_000
	var q queue
	count := countAdmitted(&q, &pb.AdmitUploadRequest{State: waiting}, 100, declaredRate)
	require.Equal(t, count, countAdmitted(&q, &pb.AdmitUploadRequest{State: sending, BytesPerSecond: 17_000_000}, 7, declaredRate))
	require.Equal(t, 56, countAdmitted(&q, &pb.AdmitUploadRequest{State: sending, BytesPerSecond: 100_000_000}, 7, declaredRate))
}

func TestSilentUploadsLoseTheirSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q queue
		// This core has not admitted them, as after a restart.
		reportRates(&q, 1, 3, linkRate/3)
		time.Sleep(uploadExpiry - time.Second)
		reportRates(&q, 1, 1, linkRate/3)
		require.Empty(t, requestSlots(&q, "alice", 4, 9))
		time.Sleep(time.Second)
		require.Equal(t, []uint64{4, 5}, requestSlots(&q, "alice", 4, 9))
	})
}

func TestOwnerBehindLongStripesGetsAFurtherSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q queue
		var admittedIDs []uint64
		for start := time.Now(); len(admittedIDs) == 0; time.Sleep(time.Second) {
			require.LessOrEqual(t, time.Since(start), maxWaitDuration)
			reportRates(&q, 1, minSlotCount, linkRate/minSlotCount)
			require.Empty(t, requestSlots(&q, "alice", 4, 9))
			admittedIDs = requestSlots(&q, "bob", 10, 19)
		}
		require.Equal(t, []uint64{10}, admittedIDs)
	})
}

func TestMachinesThatAreSlowerThanTheLinkAllSend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hostCount, agentsPerHost, hostRate = 18, 8, 18_000_000
		var q queue
		getHost := func(id uint64) string { return fmt.Sprint(id / agentsPerHost) }
		countsByHost := map[string]uint64{}
		for range 10 {
			for id := range uint64(hostCount * agentsPerHost) {
				request := &pb.AdmitUploadRequest{StripeId: id, PayloadSize: largeSize}
				if current := q.findUpload(id, id); current != nil && current.isAdmitted {
					request.State, request.BytesPerSecond = sending, hostRate/countsByHost[getHost(id)]
				}
				q.updateUpload(&pb.Publisher{Id: id}, getHost(id), request, hostCount*hostRate)
				clear(countsByHost)
				for _, current := range q.uploads {
					if current.isAdmitted {
						countsByHost[current.host]++
					}
				}
			}
		}
		require.GreaterOrEqual(t, 100*len(countsByHost), hostCount*busyPercent)
	})
}
