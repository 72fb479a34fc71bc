package uploads

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

const shortSize = 3_000_000

// runAgent admits one upload of an agent of its own, and ends it after getDuration of its paced rate.
func runAgent(q *queue, id, sendSize uint64, getDuration func(pacedRate uint64) time.Duration) {
	publisher, request := &pb.Publisher{Id: id}, &pb.AdmitUploadRequest{StripeId: id, PayloadSize: sendSize, SendSize: sendSize}
	for isAdmitted := false; !isAdmitted; {
		select {
		case <-q.updateUpload(publisher, "", request, linkRate):
			isAdmitted = true
		case <-time.After(pollTimeout):
		}
	}
	duration := getDuration(q.getPacedRate(id, id))
	time.Sleep(duration)
	request.State, request.BytesPerSecond = ended, uint64(float64(sendSize)/duration.Seconds())
	q.updateUpload(publisher, "", request, linkRate)
}

// measureBacklog returns the time in which jobCount short uploads end, as a multiple of that of the link.
func measureBacklog(q *queue, jobCount uint64, getDuration func(pacedRate uint64) time.Duration) float64 {
	start := time.Now()
	var agents sync.WaitGroup
	for id := range jobCount {
		agents.Go(func() { runAgent(q, id, shortSize, getDuration) })
		synctest.Wait()
	}
	agents.Wait()
	defer time.Sleep(time.Minute) // The last timers.
	return time.Since(start).Seconds() / (float64(jobCount) * shortSize / linkRate)
}

// getScheduledDuration includes the time in which the stores sync and acknowledge.
func getScheduledDuration(pacedRate uint64) time.Duration {
	if pacedRate == 0 {
		pacedRate = linkRate / minSlotCount
	}
	return time.Duration(shortSize*uint64(time.Second)/pacedRate) + 700*time.Millisecond
}

func TestPacedUploadsFillTheLinkWhileOthersWaitForTheirStores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.InDelta(t, 100.0/payloadPercent, measureBacklog(&queue{}, 300, getScheduledDuration), 0.03)
	})
}

func TestPacedUploadsLeaveRoomForConsensus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q queue
		q.observeLink(0, false)
		time.Sleep(time.Second)
		q.observeLink(linkRate/4, false)
		require.InDelta(t, 100.0/(payloadPercent-25), measureBacklog(&q, 300, getScheduledDuration), 0.03)
	})
}

func TestLateUploadsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		var endTimes []time.Time
		measureBacklog(&queue{}, 100, func(uint64) time.Duration {
			mutex.Lock()
			defer mutex.Unlock()
			if index := len(endTimes) - maxSlowCount; index >= 0 && endTimes[index].After(time.Now()) {
				t.Errorf("upload %d was admitted before upload %d had ended", len(endTimes), index)
			}
			endTimes = append(endTimes, time.Now().Add(4*time.Second))
			return 4 * time.Second
		})
	})
}

func TestUploadIsPacedOnlyWhileOthersFillTheLink(t *testing.T) {
	const mediumSize = 2 * maxShortSize
	for name, test := range map[string]struct {
		sendSize, backlogCount      uint64
		isOneAgent, expectsSchedule bool
	}{
		"short":                 {sendSize: maxShortSize, expectsSchedule: true},
		"last medium":           {sendSize: mediumSize},
		"medium with a backlog": {sendSize: mediumSize, backlogCount: backlogFactor, expectsSchedule: true},
		"stripes of one agent":  {sendSize: maxShortSize, backlogCount: backlogFactor, isOneAgent: true},
		"agent without a pacer": {backlogCount: backlogFactor},
	} {
		synctest.Test(t, func(t *testing.T) {
			var q queue
			getPublisherID := func(stripeID uint64) uint64 {
				if test.isOneAgent {
					return 0
				}
				return stripeID
			}
			reportState := func(id uint64, state pb.AdmitUploadRequest_State) {
				q.updateUpload(&pb.Publisher{Id: getPublisherID(id)}, "", &pb.AdmitUploadRequest{StripeId: id, State: state, SendSize: test.sendSize}, linkRate)
			}
			for id := range minSlotCount + 1 + test.backlogCount {
				reportState(id, waiting)
				require.Zero(t, q.getPacedRate(getPublisherID(id), id), name)
			}
			reportState(0, ended)
			require.True(t, q.findUpload(getPublisherID(minSlotCount), minSlotCount).isAdmitted, name)
			require.Equal(t, test.expectsSchedule, q.getPacedRate(getPublisherID(minSlotCount), minSlotCount) > 0, name)
			time.Sleep(time.Minute)
		})
	}
}

func TestSmallStripesOfOneAgentDoNotWait(t *testing.T) {
	var q queue
	require.Equal(t, -1, countAdmitted(&q, &pb.AdmitUploadRequest{SendSize: maxUnqueuedSize}, 2*maxSlowCount, linkRate))
}
