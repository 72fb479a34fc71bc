package deletion

import (
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/fragment"
)

// A postponed deletion is checked again after minDeletionRetryDelay, or after deletionRetrySpacing for each of them.
const (
	minDeletionRetryDelay = 3 * time.Second
	deletionRetrySpacing  = 5 * time.Millisecond
)

type deletionKey struct{ diskID, stripeID, generation, logIndex uint64 }

func getDeletionKey(deletion *pb.FragmentDeletion) deletionKey {
	return deletionKey{deletion.DiskId, deletion.StripeId, deletion.Generation, deletion.LogIndex}
}

// deletionRound is one traversal of the queue of deletions. Those of kept fragments are postponed: they stay queued,
// because the queue is the log's only record of these files.
type deletionRound struct {
	// checkTimes has the last check of each postponed deletion, and previousCheckTimes that of the previous round.
	checkTimes, previousCheckTimes map[deletionKey]time.Time
	// afterStripeIDs is pb.ListDeletionsRequest.AfterStripeIds, so that postponed deletions fill no further page.
	afterStripeIDs map[uint64]uint64
	// mutex orders concurrent calls of postponeDeletion.
	mutex sync.Mutex
}

func newDeletionRound(previousCheckTimes map[deletionKey]time.Time) *deletionRound {
	return &deletionRound{
		checkTimes: map[deletionKey]time.Time{}, previousCheckTimes: previousCheckTimes, afterStripeIDs: map[uint64]uint64{},
	}
}

// postponeDeletion reports whether the previous round had not postponed deletion.
func (r *deletionRound) postponeDeletion(deletion *pb.FragmentDeletion, checkTime time.Time) (isNew bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.checkTimes[getDeletionKey(deletion)] = checkTime
	r.afterStripeIDs[deletion.DiskId] = max(r.afterStripeIDs[deletion.DiskId], deletion.StripeId)
	return r.previousCheckTimes[getDeletionKey(deletion)].IsZero()
}

// skipIfRecentlyChecked postpones deletion again unless its retry is due.
func (r *deletionRound) skipIfRecentlyChecked(deletion *pb.FragmentDeletion) (isSkipped bool) {
	checkTime := r.previousCheckTimes[getDeletionKey(deletion)]
	if time.Since(checkTime) >= max(minDeletionRetryDelay, time.Duration(len(r.previousCheckTimes))*deletionRetrySpacing) {
		return false
	}
	r.postponeDeletion(deletion, checkTime)
	return true
}

// keepsRetiredFragment reports whether target still has a fragment of the group of deletion, because that group is
// unavailable or unconfirmed at its new store.
func (d *Deleter) keepsRetiredFragment(view *fragment.View, target *disk.Disk, deletion *pb.FragmentDeletion) bool {
	if view.IsReferenced(deletion.DiskId) {
		return false
	}
	header, err := fragment.ReadHeaderPrefix(d.disks.Files, target.GetFragmentPath(view.StripeID))
	if err != nil || !view.MatchesManifest(header) || header.GroupIndex != int(deletion.GroupIndex) {
		return false
	}
	placed := view.Stripe.Groups[header.GroupIndex]
	return placed != view.Current.GetGroup() && (placed.Unavailable || placed.Unconfirmed)
}
