package uploads

import (
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	// A site has one slot for each slotBytesPerSecond of its link, and at least minSlotCount. The others fill the link
	// while one upload connects or waits for its stores' syncs.
	slotBytesPerSecond = 12_500_000
	minSlotCount       = 3
	// While the uploads together use less than half of the link, their disks, limits or machines are the bottleneck. Up to
	// maxSlotFactor times as many are then admitted. That also bounds them if the link is slower than declared.
	maxSlotFactor = 4
	// Stripes below minLargeSize have slots of their own, so that they do not wait for one of a gigabyte.
	minLargeSize = 64 << 20
	// uploadExpiry frees the slot of an agent that is dead or paused.
	uploadExpiry = 5 * time.Second
)

type upload struct {
	publisherID, stripeID uint64
	owner                 string
	isLarge, isAdmitted   bool
	admitted              chan struct{}
	bytesPerSecond        uint64
	expiry                time.Time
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
		current.admitUpload(min(request.BytesPerSecond, linkBytesPerSecond))
	case pb.AdmitUploadRequest_STATE_ENDED:
		current.expiry = now
	default:
	}
	q.uploads = slices.DeleteFunc(q.uploads, func(u *upload) bool { return !u.expiry.After(now) })
	slotCount := max(linkBytesPerSecond/slotBytesPerSecond, minSlotCount)
	for next := q.selectUpload(slotCount, linkBytesPerSecond); next != nil; next = q.selectUpload(slotCount, linkBytesPerSecond) {
		next.admitUpload(linkBytesPerSecond / slotCount) // until it has measured its rate
	}
	return current.admitted
}

func (u *upload) admitUpload(bytesPerSecond uint64) {
	if !u.isAdmitted {
		close(u.admitted)
	}
	u.isAdmitted, u.bytesPerSecond = true, bytesPerSecond
}

// selectUpload returns nil, or the first waiting upload that has a slot, of the owners with the fewest admitted ones.
func (q *queue) selectUpload(slotCount, linkBytesPerSecond uint64) (selected *upload) {
	countsBySize, countsByOwner, totalRate := map[bool]uint64{}, map[string]int{}, uint64(0)
	for _, current := range q.uploads {
		if current.isAdmitted {
			countsBySize[current.isLarge]++
			countsByOwner[current.owner]++
			totalRate += current.bytesPerSecond
		}
	}
	hasIdleLink := totalRate < linkBytesPerSecond/2 && countsBySize[false]+countsBySize[true] < maxSlotFactor*slotCount
	for _, current := range q.uploads {
		hasSlot := hasIdleLink || countsBySize[current.isLarge] < slotCount
		if !current.isAdmitted && hasSlot && (selected == nil || countsByOwner[current.owner] < countsByOwner[selected.owner]) {
			selected = current
		}
	}
	return selected
}
