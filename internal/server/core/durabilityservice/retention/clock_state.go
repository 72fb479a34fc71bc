package retention

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"time"

	"github.com/fedstore/fedstore/internal/base/timing"
)

// The clock history survives a restart. A core cannot measure how long it was down, so that time counts as a step.

const (
	clockStateName = "clock-history"
	// clockSaveInterval is below minClockStep, so that a brief restart alone delays no deletion.
	clockSaveInterval = minClockStep / 2
)

// savedClockSample is a clockSample in the state file.
type savedClockSample struct {
	Offset  time.Duration `json:"offset_ns"`
	Elapsed time.Duration `json:"elapsed_ns"`
}

func (s *Service) runClockSaves(ctx context.Context) {
	for range timing.Repeat(ctx, clockSaveInterval, timing.FixedDelay) {
		if err := s.saveClockHistory(); err != nil {
			s.logger.Warn("saving the clock history failed", "error", err)
		}
	}
}

func (s *Service) saveClockHistory() error {
	var saved []savedClockSample
	s.clockHistory.mutex.Lock()
	for _, sample := range s.clockHistory.samples {
		saved = append(saved, savedClockSample{sample.offset, sample.elapsed})
	}
	s.clockHistory.mutex.Unlock()
	encoded, err := json.Marshal(saved)
	if err != nil || len(saved) == 0 {
		return err
	}
	return s.state.Write(clockStateName, encoded)
}

// loadClockHistory continues the saved history as if its last sample had been taken at now. It precedes every measurement.
func (s *Service) loadClockHistory(now time.Time) {
	var saved []savedClockSample
	encoded, err := s.state.Read(clockStateName)
	if err == nil {
		err = json.Unmarshal(encoded, &saved)
	}
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			s.logger.Warn("the clock history is unreadable; earlier steps of the clocks delay no deletion", "error", err)
		}
		return
	}
	for _, sample := range saved {
		s.clockHistory.samples = append(s.clockHistory.samples, clockSample{sample.Offset, sample.Elapsed})
		s.clockHistory.startTime = now.Add(-sample.Elapsed)
	}
}
