package publishing

import "sync/atomic"

const (
	// totalWindowBytes is shared by the streams that send large batches. A byte in a window takes about three of memory.
	totalWindowBytes = 64 << 20
	// minLargeBatchBytes distinguishes a scan from the reports of single changes, which never fill a window.
	minLargeBatchBytes = 64 << 10
)

// streamWindow computes how many unacknowledged bytes one stream may send. It is not safe for concurrent use.
type streamWindow struct {
	// largeStreamCount counts the streams of the core whose last batch was large.
	largeStreamCount *atomic.Int64
	isLarge          bool
}

// recordBatch returns the window after a batch of sizeBytes. A size of 0 releases the stream's share.
func (w *streamWindow) recordBatch(sizeBytes int64) uint32 {
	switch isLarge := sizeBytes >= minLargeBatchBytes; {
	case isLarge && !w.isLarge:
		w.largeStreamCount.Add(1)
	case !isLarge && w.isLarge:
		w.largeStreamCount.Add(-1)
	}
	w.isLarge = sizeBytes >= minLargeBatchBytes
	return uint32(totalWindowBytes / max(w.largeStreamCount.Load(), 1))
}
