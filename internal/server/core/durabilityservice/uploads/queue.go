package uploads

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	// minSlotCount uploads are always admitted. Two fill the link while one connects or waits for its stores' syncs.
	minSlotCount = 3
	// More are admitted while all use less than two thirds of the link, since their disks, limits or machines may be the
	// bottleneck. Until an upload has measured its rate, it counts with assumedBytesPerSecond or its share.
	assumedBytesPerSecond = 12_500_000
	// Several machines may each be far slower than the link. So while all use less than busyPercent of it, each machine
	// may have hostSlotCount uploads: one fills its interface while the other waits for a busy store.
	busyPercent   = 85
	hostSlotCount = 2
	// The link may be slower than declared. Beyond maxSlowCount, each upload needs minBytesPerSecond of the measured total.
	// One that is limited locally does not count, since its rate says nothing about the link.
	maxSlowCount      = 12
	minBytesPerSecond = 3_000_000
	// Stripes below minLargeSize have slots of their own, so that they do not wait for one of a gigabyte.
	minLargeSize = 64 << 20
	// uploadExpiry frees the slot of an agent that is dead or paused.
	uploadExpiry = 5 * time.Second
	// A stripe can hold its slot for minutes. After maxWaitDuration, an owner that is sending nothing gets one of
	// minSlotCount further slots, unless the queue has moved in that time.
	maxWaitDuration = 20 * time.Second
	// An upload of up to maxUnqueuedSize bytes does not wait for its own agent's, whose sessions already share one rate.
	maxUnqueuedSize = 5 << 20
)

type upload struct {
	publisherID, stripeID uint64
	owner, host           string
	isLarge, isAdmitted   bool
	isLimitedLocally      bool
	admitted              chan struct{}
	// bytesPerSecond is nil until the upload has measured it.
	bytesPerSecond *uint64
	expiry         time.Time
	// sendSize is 0 if the agent is of an earlier release, which cannot be paced.
	sendSize      uint64
	hasWaited     bool
	arrivalTime   time.Time
	admissionTime time.Time
	// pacedRate is 0, or in bytes per second. A paced upload gives up its slot at scheduleEnd, when it should have sent its last byte.
	pacedRate   uint64
	scheduleEnd time.Time
	// probeEnd is zero, or the scheduleEnd that the upload would have if it were not part of a probe.
	probeEnd time.Time
}

// hasSlot is false for a paced upload that only waits for its stores, or is late.
func (u *upload) hasSlot(now time.Time) bool {
	return u.isAdmitted && (u.pacedRate == 0 || now.Before(u.scheduleEnd))
}

// queue has the uploads of one site, in order of arrival. It is safe for concurrent use.
type queue struct {
	mutex   sync.Mutex
	uploads []*upload
	pacing  pacingState
	probe   probeState
	// endTimes has, by isLarge, when an upload last ended.
	endTimes map[bool]time.Time
}

// updateUpload records request, which came from the address host, and returns a channel that is closed once its upload is admitted.
func (q *queue) updateUpload(publisher *pb.Publisher, host string, request *pb.AdmitUploadRequest, linkBytesPerSecond uint64) <-chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	current := q.findUpload(publisher.Id, request.StripeId)
	if current == nil {
		current = &upload{
			publisherID: publisher.Id, stripeID: request.StripeId, owner: publisher.Owner, host: host,
			isLarge: request.PayloadSize >= minLargeSize, sendSize: request.SendSize, arrivalTime: time.Now(), admitted: make(chan struct{}),
		}
		q.uploads = append(q.uploads, current)
	}
	now := time.Now()
	current.expiry = now.Add(uploadExpiry)
	switch request.State {
	case pb.AdmitUploadRequest_STATE_SENDING: // Another core, or an earlier process, may have admitted it.
		current.admitUpload()
		current.bytesPerSecond, current.isLimitedLocally = new(min(request.BytesPerSecond, linkBytesPerSecond)), request.IsLimitedLocally
		if current.isLimitedLocally {
			current.pacedRate = 0 // It cannot keep its schedule, so it counts with its measured rate.
		}
	case pb.AdmitUploadRequest_STATE_ENDED:
		current.expiry = now
		if q.endTimes == nil {
			q.endTimes = map[bool]time.Time{}
		}
		q.endTimes[current.isLarge] = now
		if current.isAdmitted {
			q.measureUpload(current, request.BytesPerSecond, linkBytesPerSecond, now)
		}
	default:
		if current.sendSize > 0 && current.sendSize <= maxUnqueuedSize && !q.hasOtherPublisher(publisher.Id) {
			current.admitUpload()
		}
	}
	q.admitUploads(linkBytesPerSecond)
	current.hasWaited = current.hasWaited || !current.isAdmitted
	return current.admitted
}

// findUpload requires q.mutex.
func (q *queue) findUpload(publisherID, stripeID uint64) *upload {
	index := slices.IndexFunc(q.uploads, func(u *upload) bool { return u.publisherID == publisherID && u.stripeID == stripeID })
	if index < 0 {
		return nil
	}
	return q.uploads[index]
}

// hasOtherPublisher requires q.mutex.
func (q *queue) hasOtherPublisher(publisherID uint64) bool {
	return slices.ContainsFunc(q.uploads, func(u *upload) bool { return u.publisherID != publisherID })
}

// admitUploads fills the free slots. It requires q.mutex.
func (q *queue) admitUploads(linkBytesPerSecond uint64) {
	now := time.Now()
	q.uploads = slices.DeleteFunc(q.uploads, func(u *upload) bool { return !u.expiry.After(now) })
	var admitted []*upload
	for next := q.selectUpload(linkBytesPerSecond, now); next != nil; next = q.selectUpload(linkBytesPerSecond, now) {
		next.admitUpload()
		admitted = append(admitted, next)
	}
	q.scheduleUploads(admitted, linkBytesPerSecond, now)
}

// countSenders returns the number of agents that have an upload with a slot that is not limited locally.
func (q *queue) countSenders() uint32 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	publisherIDs, now := map[uint64]bool{}, time.Now()
	for _, current := range q.uploads {
		if current.hasSlot(now) && !current.isLimitedLocally {
			publisherIDs[current.publisherID] = true
		}
	}
	return uint32(len(publisherIDs))
}

func (u *upload) admitUpload() {
	if !u.isAdmitted {
		u.isAdmitted, u.admissionTime = true, time.Now()
		close(u.admitted)
	}
}

// selectUpload returns nil, or the first waiting upload that has a slot, of the owners and then the hosts with the fewest admitted ones.
func (q *queue) selectUpload(linkBytesPerSecond uint64, now time.Time) (selected *upload) {
	countsBySize, countsByOwner, countsByHost := map[bool]uint64{}, map[string]int{}, map[string]int{}
	// achievedRate differs from measuredRate in the paced uploads, most of which end before their first report.
	var measuredRate, assumedRate, achievedRate, linkLimitedCount, pacedCount uint64
	for _, current := range q.uploads {
		if !current.isAdmitted {
			continue
		}
		countsByOwner[current.owner]++
		countsByHost[current.host]++
		if !current.isLimitedLocally {
			linkLimitedCount++
		}
		if current.pacedRate > 0 {
			pacedCount++
			achievedRate += q.pacing.uploadRate
		}
		if !current.hasSlot(now) {
			continue
		}
		countsBySize[current.isLarge]++
		if current.bytesPerSecond != nil && current.pacedRate == 0 {
			measuredRate += *current.bytesPerSecond
		} else {
			assumedRate += min(assumedBytesPerSecond, linkBytesPerSecond/minSlotCount)
		}
	}
	maxCount := max(maxSlowCount, (measuredRate+achievedRate)/minBytesPerSecond)
	hasIdleLink := measuredRate+assumedRate < linkBytesPerSecond/3*2 && linkLimitedCount < maxCount
	// The link may also be faster than declared. Each upload then needs assumedBytesPerSecond of the measured total.
	hasFasterLink := measuredRate > linkBytesPerSecond && countsBySize[false]+countsBySize[true] < measuredRate/assumedBytesPerSecond
	// The machines whose agents came first must not use up maxCount.
	var hostUploadCount uint64
	for _, count := range countsByHost {
		hostUploadCount += uint64(min(count, hostSlotCount))
	}
	hasRoomForHosts := measuredRate+assumedRate < linkBytesPerSecond/100*busyPercent && hostUploadCount < maxCount
	for _, current := range q.uploads {
		if current.isAdmitted {
			continue
		}
		slotCount := uint64(minSlotCount)
		if min(now.Sub(current.arrivalTime), now.Sub(q.endTimes[current.isLarge])) >= maxWaitDuration && countsByOwner[current.owner] == 0 {
			slotCount += minSlotCount
		}
		hasSlot := hasIdleLink || hasFasterLink || hasRoomForHosts && countsByHost[current.host] < hostSlotCount ||
			countsBySize[current.isLarge] < slotCount && (current.isLarge || pacedCount < maxCount)
		if hasSlot && (selected == nil ||
			cmp.Or(countsByOwner[current.owner]-countsByOwner[selected.owner], countsByHost[current.host]-countsByHost[selected.host]) < 0) {
			selected = current
		}
	}
	return selected
}
