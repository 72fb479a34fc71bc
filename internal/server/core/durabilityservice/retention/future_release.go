package retention

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

// A release that is dated in the future precedes a step back of the voters' clocks, which may be a correction or an
// error. Its date is therefore not lowered. Instead, each core measures the retention period with its monotonic clock.
// It adds up the times for which it ran.

// futureReleaseStateName has a JSON object with the measured nanoseconds of each deletion time.
const futureReleaseStateName = "future-releases"

// runFutureReleases deletes the copies and snapshots of such releases, whether or not this core leads.
func (s *Service) runFutureReleases(ctx context.Context) {
	firstSeen := s.loadFutureReleases(time.Now())
	savedCount, saveTime := len(firstSeen), time.Now()
	for range timing.Repeat(ctx, retentionInterval, timing.FixedDelay) {
		retentionPeriod := time.Duration(s.trust.GetRegistry().GetRetentionPeriodNs())
		if err := s.expireFutureReleases(ctx, firstSeen, time.Now(), retentionPeriod); err != nil && ctx.Err() == nil {
			s.logger.Warn("deleting data that was released at a future time failed", "error", err)
		}
		if now := time.Now(); savedCount+len(firstSeen) > 0 && now.Sub(saveTime) >= clockSaveInterval {
			if err := s.saveFutureReleases(firstSeen, now); err != nil {
				s.logger.Warn("saving the age of releases at a future time failed", "error", err)
			}
			savedCount, saveTime = len(firstSeen), now
		}
	}
}

func (s *Service) saveFutureReleases(firstSeen map[int64]time.Time, now time.Time) error {
	ages := make(map[int64]time.Duration, len(firstSeen))
	for deleteAfterNanos, seenTime := range firstSeen {
		ages[deleteAfterNanos] = now.Sub(seenTime)
	}
	encoded, err := json.Marshal(ages)
	if err != nil {
		return err
	}
	return s.state.Write(futureReleaseStateName, encoded)
}

// loadFutureReleases returns firstSeen as if it had been saved at now.
func (s *Service) loadFutureReleases(now time.Time) map[int64]time.Time {
	var ages map[int64]time.Duration
	encoded, err := s.state.Read(futureReleaseStateName)
	if err == nil {
		err = json.Unmarshal(encoded, &ages)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("the age of releases at a future time is unreadable; their retention period begins again", "error", err)
	}
	firstSeen := map[int64]time.Time{}
	for deleteAfterNanos, age := range ages {
		firstSeen[deleteAfterNanos] = now.Add(-age)
	}
	return firstSeen
}

// expireFutureReleases updates firstSeen, which is by deletion time. now is only compared with its values.
func (s *Service) expireFutureReleases(
	ctx context.Context, firstSeen map[int64]time.Time, now time.Time, retentionPeriod time.Duration,
) error {
	if retentionPeriod <= 0 {
		return nil
	}
	err := contentstate.ScanFutureReleases(s.replica.GetReader(raftgroup.Durability), s.replica.GetUnixNanos(), retentionPeriod,
		func(deleteAfterNanos int64) {
			if _, isSeen := firstSeen[deleteAfterNanos]; !isSeen {
				firstSeen[deleteAfterNanos] = now
			}
		})
	if err != nil {
		return err
	}
	for deleteAfterNanos, seenTime := range firstSeen {
		if now.Sub(seenTime) < retentionPeriod {
			continue
		}
		if err := s.expireElapsedRelease(ctx, deleteAfterNanos); err != nil {
			return err
		}
		delete(firstSeen, deleteAfterNanos)
	}
	return nil
}

func (s *Service) expireElapsedRelease(ctx context.Context, deleteAfterNanos int64) error {
	reader := s.replica.GetReader(raftgroup.Durability)
	for hasMore := true; hasMore; {
		files, err := listReleasedCopies(reader, deleteAfterNanos, deleteAfterNanos+1)
		if err == nil {
			hasMore, err = s.deleteCopies(ctx, &pb.UpdateCopiesCommand{Files: files, ElapsedDeleteAfterNs: deleteAfterNanos})
		}
		if err != nil {
			return err
		}
	}
	commands, err := contentstate.PlanSnapshotExpiries(reader, deleteAfterNanos)
	ctx, cancel := context.WithTimeout(ctx, local.PassTimeout)
	defer cancel()
	for _, command := range commands {
		if _, _, err := s.replica.ProposeSnapshotCommand(ctx, command); err != nil {
			return err
		}
	}
	return err
}
