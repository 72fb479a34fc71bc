package store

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

func (q *correctionQueue) getPending() pendingCorrections {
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

func (q *correctionQueue) isDiskFaulty(diskID uint64) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, diskIDs := range q.faultyDiskIDs {
		if slices.Contains(diskIDs, diskID) {
			return true
		}
	}
	return false
}

// loadCorrections schedules the corrections that were pending when the store stopped.
func (s *server) loadCorrections() error {
	encoded, err := s.state.Read(correctionStateName)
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
		s.corrections.addRetry(stripeID, failure)
		s.corrections.setFaultyDisks(stripeID, diskIDs)
	}
	return err
}

// saveCorrections reports whether the state file has the pending corrections.
func (s *server) saveCorrections() bool {
	pending := s.corrections.getPending()
	if !maps.EqualFunc(pending, s.corrections.saved, slices.Equal) && !s.saveState(correctionStateName, pending) {
		return false
	}
	s.corrections.saved = pending
	return true
}

// saveState writes value as the JSON file name, and reports whether that succeeded.
func (s *server) saveState(name string, value any) bool {
	encoded, err := json.Marshal(value)
	if err == nil {
		err = s.state.Write(name, encoded)
	}
	if err != nil {
		s.logger.Warn("saving the state of the maintenance failed", "name", name, "error", err)
	}
	return err == nil
}
