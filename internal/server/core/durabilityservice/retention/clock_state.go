package retention

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
)

// The clock history survives a restart. A core cannot measure how long it was down, so that time counts as a step.

const (
	clockStateName = "clock-history"
	// clockSaveInterval is below minClockStep, so that a brief restart alone delays no deletion.
	clockSaveInterval = minClockStep / 2
)

// encodeSamples returns the samples of h, whose JSON encoding is the state file.
func (h *clockHistory) encodeSamples() (samples []*pb.ClockSample) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, sample := range h.samples {
		samples = append(samples, &pb.ClockSample{OffsetNs: int64(sample.offset), ElapsedNs: int64(sample.elapsed)})
	}
	return samples
}

// continueSamples continues samples as if the last had been taken at now. It precedes every measurement.
func (h *clockHistory) continueSamples(samples []*pb.ClockSample, now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, sample := range samples {
		h.samples = append(h.samples, clockSample{time.Duration(sample.GetOffsetNs()), time.Duration(sample.GetElapsedNs())})
		h.startTime = now.Add(-time.Duration(sample.GetElapsedNs()))
	}
}

func (s *Service) runClockSaves(ctx context.Context) {
	for range timing.Repeat(ctx, clockSaveInterval, timing.FixedDelay) {
		if err := s.saveClockHistory(); err != nil {
			s.logger.Warn("saving the clock history failed", "error", err)
		}
	}
}

func (s *Service) saveClockHistory() error {
	saved := s.clockHistory.encodeSamples()
	encoded, err := json.Marshal(saved)
	if err != nil || len(saved) == 0 {
		return err
	}
	return s.state.Write(clockStateName, encoded)
}

// loadClockHistory continues the saved history at now.
func (s *Service) loadClockHistory(now time.Time) {
	var saved []*pb.ClockSample
	encoded, err := s.state.Read(clockStateName)
	if err == nil {
		err = json.Unmarshal(encoded, &saved)
	}
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			s.logger.Warn("the clock history is unreadable; that of a voter replaces it", "error", err)
		}
		return
	}
	s.clockHistory.continueSamples(saved, now)
}
