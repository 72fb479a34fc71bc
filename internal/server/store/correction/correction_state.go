package correction

import (
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"slices"
)

const correctionStateName = "pending-corrections"

// pendingCorrections maps each stripe that awaits a correction to the disks on which its fragments are known to be
// unusable. It survives restarts, because only the next scrub would find that damage again.
type pendingCorrections map[uint64][]uint64

var errNotCorrected = errors.New("it was not corrected before the store restarted")

func (q *correctionQueue) GetPending() pendingCorrections {
	pending := pendingCorrections{}
	// A stripe becomes a retry before it leaves the queue, so this order misses none.
	for stripeID := range q.queued.Range {
		pending[stripeID.(uint64)] = nil
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for stripeID := range q.retries {
		pending[stripeID] = q.faultyDiskIDs[stripeID]
	}
	return pending
}

// setFaultyDisks records the disks whose fragments of a stripe stay unusable until its retry succeeds.
func (q *correctionQueue) setFaultyDisks(stripeID uint64, diskIDs []uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.faultyDiskIDs == nil {
		q.faultyDiskIDs = pendingCorrections{}
	}
	if _, isRetried := q.retries[stripeID]; isRetried {
		q.faultyDiskIDs[stripeID] = diskIDs
	}
}

func (q *correctionQueue) getFaultyDisks(stripeID uint64) []uint64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.faultyDiskIDs[stripeID]
}

func (q *correctionQueue) IsDiskFaulty(diskID uint64) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, diskIDs := range q.faultyDiskIDs {
		if slices.Contains(diskIDs, diskID) {
			return true
		}
	}
	return false
}

// LoadCorrections schedules the corrections that were pending when the store stopped.
func (c *Corrector) LoadCorrections() error {
	encoded, err := c.state.Read(correctionStateName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var pending pendingCorrections
	if err == nil {
		err = json.Unmarshal(encoded, &pending)
	}
	for stripeID, diskIDs := range pending {
		var failure error
		if len(diskIDs) > 0 {
			failure = errNotCorrected
		}
		c.AddRetry(stripeID, failure)
		c.setFaultyDisks(stripeID, diskIDs)
	}
	c.saved = c.GetPending()
	return err
}

// SaveCorrections reports whether the state file has the pending corrections.
func (c *Corrector) SaveCorrections() bool {
	pending := c.GetPending()
	if !maps.EqualFunc(pending, c.saved, slices.Equal) && !SaveState(c.state, c.logger, correctionStateName, pending) {
		return false
	}
	c.saved = pending
	return true
}

// ReplaceStateFile overwrites a state file that LoadCorrections could not read.
func (c *Corrector) ReplaceStateFile() {
	SaveState(c.state, c.logger, correctionStateName, c.GetPending())
}
