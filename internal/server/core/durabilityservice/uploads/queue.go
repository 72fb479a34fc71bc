package uploads

import (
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
	// The link may be slower than declared. Beyond maxSlowCount, each upload needs minBytesPerSecond of the measured total.
	// One that is limited locally does not count, since its rate says nothing about the link.
	maxSlowCount      = 12
	minBytesPerSecond = 3_000_000
	// Stripes below minLargeSize have slots of their own, so that they do not wait for one of a gigabyte.
	minLargeSize = 64 << 20
	// uploadExpiry frees the slot of an agent that is dead or paused.
	uploadExpiry = 5 * time.Second
)

type upload struct {
	publisherID, stripeID uint64
	owner                 string
	isLarge, isAdmitted   bool
	isLimitedLocally      bool
	admitted              chan struct{}
	// bytesPerSecond is nil until the upload has measured it.
	bytesPerSecond *uint64
	expiry         time.Time
}

// queue has the uploads of one site, in order of arrival. It is safe for concurrent use.
type queue struct {
	mutex   sync.Mutex
	uploads []*upload
}

// updateUpload records request, and returns a channel that is closed once its upload is admitted.
func (q *queue) updateUpload(publisher *pb.Publisher, request *pb.AdmitUploadRequest, linkBytesPerSecond uint64) <-chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.IndexFunc(q.uploads, func(u *upload) bool { return u.publisherID == publisher.Id && u.stripeID == request.StripeId })
	if index < 0 {
		index = len(q.uploads)
		q.uploads = append(q.uploads, &upload{
			publisherID: publisher.Id, stripeID: request.StripeId, owner: publisher.Owner,
			isLarge: request.PayloadSize >= minLargeSize, admitted: make(chan struct{}),
		})
	}
	now, current := time.Now(), q.uploads[index]
	current.expiry = now.Add(uploadExpiry)
	switch request.State {
	case pb.AdmitUploadRequest_STATE_SENDING: // Another core, or an earlier process, may have admitted it.
		current.admitUpload()
		current.bytesPerSecond, current.isLimitedLocally = new(min(request.BytesPerSecond, linkBytesPerSecond)), request.IsLimitedLocally
	case pb.AdmitUploadRequest_STATE_ENDED:
		current.expiry = now
	default:
	}
	q.uploads = slices.DeleteFunc(q.uploads, func(u *upload) bool { return !u.expiry.After(now) })
	for next := q.selectUpload(linkBytesPerSecond); next != nil; next = q.selectUpload(linkBytesPerSecond) {
		next.admitUpload()
	}
	return current.admitted
}

// countSenders returns the number of agents that have an admitted upload that is not limited locally.
func (q *queue) countSenders() uint32 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	publisherIDs := map[uint64]bool{}
	for _, current := range q.uploads {
		if current.isAdmitted && !current.isLimitedLocally {
			publisherIDs[current.publisherID] = true
		}
	}
	return uint32(len(publisherIDs))
}

func (u *upload) admitUpload() {
	if !u.isAdmitted {
		u.isAdmitted = true
		close(u.admitted)
	}
}

// selectUpload returns nil, or the first waiting upload that has a slot, of the owners with the fewest admitted ones.
func (q *queue) selectUpload(linkBytesPerSecond uint64) (selected *upload) {
	countsBySize, countsByOwner := map[bool]uint64{}, map[string]int{}
	var measuredRate, assumedRate, linkLimitedCount uint64
	for _, current := range q.uploads {
		if !current.isAdmitted {
			continue
		}
		countsBySize[current.isLarge]++
		countsByOwner[current.owner]++
		if !current.isLimitedLocally {
			linkLimitedCount++
		}
		if current.bytesPerSecond != nil {
			measuredRate += *current.bytesPerSecond
		} else {
			assumedRate += min(assumedBytesPerSecond, linkBytesPerSecond/minSlotCount)
		}
	}
	hasIdleLink := measuredRate+assumedRate < linkBytesPerSecond/3*2 && linkLimitedCount < max(maxSlowCount, measuredRate/minBytesPerSecond)
	// The link may also be faster than declared. Each upload then needs assumedBytesPerSecond of the measured total.
	hasFasterLink := measuredRate > linkBytesPerSecond && countsBySize[false]+countsBySize[true] < measuredRate/assumedBytesPerSecond
	for _, current := range q.uploads {
		hasSlot := hasIdleLink || hasFasterLink || countsBySize[current.isLarge] < minSlotCount
		if !current.isAdmitted && hasSlot && (selected == nil || countsByOwner[current.owner] < countsByOwner[selected.owner]) {
			selected = current
		}
	}
	return selected
}
