package uploads

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/fedstore/fedstore/internal/base/pb"
)

const shortSize = 3_000_000

// sendFunc returns when the stores have acknowledged an upload. renewSlot reports sentSize, and returns the paced rate.
type sendFunc func(renewSlot func(sentSize uint64) (pacedRate uint64))

// runAgent admits one upload of an agent of its own, and ends it when send returns.
func runAgent(q *queue, id, declaredRate uint64, send sendFunc) {
	publisher, request := &pb.Publisher{Id: id}, &pb.AdmitUploadRequest{StripeId: id, PayloadSize: shortSize, SendSize: shortSize}
	for isAdmitted := false; !isAdmitted; {
		select {
		case <-q.updateUpload(publisher, "", request, declaredRate):
			isAdmitted = true
		case <-time.After(pollTimeout):
		}
	}
	start := time.Now()
	reportState := func(state pb.AdmitUploadRequest_State, sentSize uint64) {
		request.State, request.BytesPerSecond = state, uint64(float64(sentSize)/time.Since(start).Seconds())
		q.updateUpload(publisher, "", request, declaredRate)
	}
	send(func(sentSize uint64) uint64 {
		if sentSize > 0 {
			reportState(pb.AdmitUploadRequest_STATE_SENDING, sentSize)
		}
		return q.getPacedRate(id, id)
	})
	reportState(ended, shortSize)
}

// measureBacklog returns the time in which jobCount short uploads end, as a multiple of that of the link.
func measureBacklog(q *queue, jobCount, declaredRate uint64, send sendFunc) float64 {
	start := time.Now()
	var agents sync.WaitGroup
	for id := range jobCount {
		agents.Go(func() { runAgent(q, id, declaredRate, send) })
		synctest.Wait()
	}
	agents.Wait()
	defer time.Sleep(time.Minute) // The last timers.
	return time.Since(start).Seconds() / (float64(jobCount) * shortSize / linkRate)
}

// newLink returns a sendFunc whose uploads follow their schedules and share bytesPerSecond. The stores then take 700 ms.
func newLink(bytesPerSecond uint64) sendFunc {
	const pieceSize = shortSize / 50
	link := rate.NewLimiter(rate.Limit(bytesPerSecond), pieceSize)
	return func(renewSlot func(uint64) uint64) {
		start, renewalTime, pacedRate := time.Now(), time.Now(), renewSlot(0)
		for sentSize := uint64(pieceSize); sentSize <= shortSize; sentSize += pieceSize {
			time.Sleep(link.ReserveN(time.Now(), pieceSize).Delay())
			if pacedRate > 0 {
				time.Sleep(time.Until(start.Add(time.Duration(sentSize * uint64(time.Second) / pacedRate))))
			}
			if time.Since(renewalTime) >= time.Second {
				renewalTime, pacedRate = time.Now(), renewSlot(sentSize)
			}
		}
		time.Sleep(700 * time.Millisecond)
	}
}

func TestLowDeclaredRateDoesNotCapPacedUploads(t *testing.T) {
	for _, declaredRate := range []uint64{linkRate / 2, linkRate / 10, linkRate / 100} {
		synctest.Test(t, func(t *testing.T) {
			require.Less(t, measureBacklog(&queue{}, 300, declaredRate, newLink(linkRate)), 1.1, "declaredRate %d", declaredRate)
		})
	}
}

func TestProbeFindsLinkThatBecameFasterDuringBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const declaredRate = linkRate / 4
		slowLink, fastLink, upgradeTime := newLink(declaredRate), newLink(linkRate), time.Now().Add(20*time.Second)
		require.Less(t, measureBacklog(&queue{}, 300, declaredRate, func(renewSlot func(uint64) uint64) {
			if time.Now().Before(upgradeTime) {
				slowLink(renewSlot)
			} else {
				fastLink(renewSlot)
			}
		}), 1.6)
	})
}

func TestFewUploadsProbeCorrectlyDeclaredLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var probeCount, lateCount atomic.Int32
		link := newLink(linkRate)
		measureBacklog(&queue{}, 300, linkRate, func(renewSlot func(uint64) uint64) {
			start, pacedRate := time.Now(), renewSlot(0)
			link(renewSlot)
			if pacedRate > linkRate {
				probeCount.Add(1)
			} else if pacedRate > 0 && time.Since(start).Seconds() > shortSize/float64(pacedRate)+1 {
				lateCount.Add(1)
			}
		})
		require.LessOrEqual(t, probeCount.Load(), int32(36))
		require.LessOrEqual(t, lateCount.Load(), int32(12), "a probe left a standing queue")
	})
}

func TestPacedUploadsFillTheLinkWhileOthersWaitForTheirStores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.InDelta(t, 100.0/payloadPercent, measureBacklog(&queue{}, 300, linkRate, newLink(linkRate)), 0.03)
	})
}

func TestPacedUploadsLeaveRoomForConsensus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q queue
		q.observeLink(0, false)
		time.Sleep(time.Second)
		q.observeLink(linkRate/4, false)
		require.InDelta(t, 100.0/(payloadPercent-25), measureBacklog(&q, 300, linkRate, newLink(linkRate-linkRate/4)), 0.03)
	})
}

func TestLateUploadsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		var endTimes []time.Time
		measureBacklog(&queue{}, 100, linkRate, func(func(uint64) uint64) {
			defer time.Sleep(4 * time.Second)
			mutex.Lock()
			defer mutex.Unlock()
			if index := len(endTimes) - maxSlowCount; index >= 0 && endTimes[index].After(time.Now()) {
				t.Errorf("upload %d was admitted before upload %d had ended", len(endTimes), index)
			}
			endTimes = append(endTimes, time.Now().Add(4*time.Second))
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
