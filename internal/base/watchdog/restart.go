package watchdog

import "time"

// maxRepeatedAttemptCount is the number of attempts in a row that may repeat earlier work, however long that takes.
const maxRepeatedAttemptCount = 3

// RestartTracker detects that a call, whose every attempt starts at the beginning, no longer gets further.
// The zero value is ready for use. It is not safe for concurrent use.
type RestartTracker struct {
	maxPosition uint64
	// progressTime is when maxPosition was reached, and attemptCount counts the attempts since.
	progressTime time.Time
	attemptCount int
}

// BeginAttempt precedes the positions of each attempt.
func (r *RestartTracker) BeginAttempt() { r.attemptCount++ }

// RecordPosition takes the work of the current attempt so far. It returns the time since any attempt last got
// further, or 0 while position counts as progress.
func (r *RestartTracker) RecordPosition(position uint64) time.Duration {
	if position > r.maxPosition || r.progressTime.IsZero() {
		r.maxPosition, r.progressTime, r.attemptCount = position, time.Now(), 0
	}
	if r.attemptCount <= maxRepeatedAttemptCount {
		return 0
	}
	return time.Since(r.progressTime)
}
