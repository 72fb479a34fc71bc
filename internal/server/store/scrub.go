package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/format/erasure"
)

const (
	// minScrubBytesPerSecond is a tenth of a hard disk, or 20 TB in 14 days.
	minScrubBytesPerSecond = 16 << 20
	// scrubIntervalShare is the part of the scrub interval that a pass is paced to take at most.
	scrubIntervalShare = 0.8
	// scrubGracePeriod keeps a restart, or a short interval, from raising a warning.
	scrubGracePeriod  = 10 * time.Minute
	scrubStateName    = "disk-scrubs"
	scrubPollInterval = time.Second
	scrubSaveInterval = time.Minute
)

// scrubState is the progress of one disk. It survives restarts, so that a pass of two weeks completes.
type scrubState struct {
	PassStart time.Time `json:"pass_start"`
	IsRunning bool      `json:"is_running"`
	// LastStripeID is the last stripe that the running pass has verified.
	LastStripeID uint64 `json:"last_stripe_id"`
	// LastEnd is that of the last complete pass.
	LastEnd time.Time `json:"last_end"`
	// AddsTrailers is set if new fragments had trailers when the pass started, so that it upgrades every file.
	AddsTrailers bool `json:"adds_trailers,omitempty"`
}

// scrubSchedule has the state of each disk's scrub.
type scrubSchedule struct {
	interval time.Duration
	mutex    sync.Mutex
	states   map[uint64]scrubState // by disk ID
}

func (s *scrubSchedule) getStates() map[uint64]scrubState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.states)
}

func (s *scrubSchedule) setState(diskID uint64, state scrubState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.states[diskID] = state
}

// getLastEnd returns the oldest end of a last pass among disks, which is zero if one has never had a pass.
func (s *scrubSchedule) getLastEnd(disks map[uint64]*disk) time.Time {
	states := s.getStates()
	var ends []time.Time
	for diskID := range disks {
		ends = append(ends, states[diskID].LastEnd)
	}
	if len(ends) == 0 {
		return time.Time{}
	}
	return slices.MinFunc(ends, time.Time.Compare)
}

func (s *scrubSchedule) listWarnings(disks map[uint64]*disk, now time.Time) (warnings []*pb.Warning) {
	states := s.getStates()
	for _, diskID := range slices.Sorted(maps.Keys(disks)) {
		state := states[diskID]
		if age := now.Sub(state.PassStart); !state.PassStart.IsZero() && age > s.interval+scrubGracePeriod {
			warnings = append(warnings, &pb.Warning{Kind: "scrub_overdue", Message: fmt.Sprintf(
				"the scrub of disk %q is overdue: the last pass started %s ago, and scrub_interval is %s",
				disks[diskID].path, age.Round(time.Minute), s.interval)})
		}
	}
	return warnings
}

// loadScrubStates returns no state for a disk whose record is lost, so that its pass starts at once.
func (s *server) loadScrubStates() map[uint64]scrubState {
	var loaded map[uint64]scrubState
	encoded, err := s.state.Read(scrubStateName)
	if err == nil {
		err = json.Unmarshal(encoded, &loaded)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("the scrub positions are unreadable; all disks are scrubbed again", "error", err)
	}
	if err != nil || loaded == nil {
		return map[uint64]scrubState{}
	}
	return loaded
}

// runScrubs starts a pass over each disk every scrub interval. The disks do not wait for each other.
func (s *server) runScrubs(ctx context.Context) {
	if s.waitUntilReady(ctx) != nil {
		return
	}
	var passes sync.WaitGroup
	var runningDiskIDs sync.Map
	saved, lastSave := s.scrubs.getStates(), time.Now()
	for range timing.Repeat(ctx, scrubPollInterval, timing.Immediately) {
		for diskID := range s.disks.listWritable() {
			if _, isRunning := runningDiskIDs.LoadOrStore(diskID, true); !isRunning {
				passes.Go(func() {
					defer runningDiskIDs.Delete(diskID)
					if s.scrubDiskIfDue(ctx, diskID) != nil {
						_ = timing.Sleep(ctx, maintenanceRetryDelay)
					}
				})
			}
		}
		states := s.scrubs.getStates()
		// No position is saved before the damage that precedes it.
		if !s.saveCorrections() {
			continue
		}
		isSamePass := func(a, b scrubState) bool { return a.PassStart.Equal(b.PassStart) && a.IsRunning == b.IsRunning }
		if !maps.EqualFunc(states, saved, isSamePass) ||
			time.Since(lastSave) > scrubSaveInterval && !maps.Equal(states, saved) {
			saved, lastSave = states, time.Now()
			s.saveState(scrubStateName, states)
		}
	}
	passes.Wait()
	if states := s.scrubs.getStates(); s.saveCorrections() && !maps.Equal(states, saved) {
		s.saveState(scrubStateName, states)
	}
}

// scrubDiskIfDue continues the disk's pass, or starts one. After an error the pass resumes where it stopped.
func (s *server) scrubDiskIfDue(ctx context.Context, diskID uint64) error {
	state := s.scrubs.getStates()[diskID]
	age, addsTrailers := time.Since(state.PassStart.Round(0)), s.getFragmentFormat() == erasure.FragmentFormatWithTrailer
	// A start in the future was recorded with a wrong clock.
	if age < 0 || !state.IsRunning && (age >= s.scrubs.interval || addsTrailers && !state.AddsTrailers) {
		state = scrubState{PassStart: time.Now(), IsRunning: true, LastEnd: state.LastEnd, AddsTrailers: addsTrailers}
	}
	for state.IsRunning {
		s.scrubs.setState(diskID, state)
		page, err := s.listGroups(ctx, state.LastStripeID)
		if err != nil {
			return err
		}
		bytesPerSecond := s.getScrubRate(diskID)
		for _, group := range page {
			if err := s.scrubFragment(ctx, diskID, group, bytesPerSecond); err != nil {
				return err
			}
			state.LastStripeID = group.GetStripe().GetId()
			s.scrubs.setState(diskID, state)
		}
		if len(page) == 0 {
			state.IsRunning, state.LastEnd = false, time.Now()
			s.scrubs.setState(diskID, state)
		}
	}
	return nil
}

// getScrubRate returns the bytes per second at which the disk's pass ends within the scrub interval.
func (s *server) getScrubRate(diskID uint64) float64 {
	var usedBytes uint64
	for _, report := range s.disks.getReports() {
		if report.GetId() == diskID {
			usedBytes = report.GetCapacityBytes() - min(report.GetFreeBytes(), report.GetCapacityBytes())
		}
	}
	return max(minScrubBytesPerSecond, float64(usedBytes)/(scrubIntervalShare*s.scrubs.interval.Seconds()))
}

// scrubFragment verifies the group's fragment on the disk, if it has one. A fragment that cannot be verified
// or corrected is left to the retries, so that it does not stop the pass.
func (s *server) scrubFragment(ctx context.Context, diskID uint64, group *pb.StoreGroup, bytesPerSecond float64) error {
	stripeID, fragmentIndex := group.GetStripe().GetId(), findFragment(group.GetGroup(), diskID)
	if fragmentIndex < 0 {
		return nil
	}
	start := time.Now()
	location, err := newGroupLocation(group.GetStripe(), int(group.GetGroupIndex()), group.GetGroup())
	var verified *verifiedFragment
	if err == nil {
		verified, err = s.verifyFragment(ctx, location, fragmentIndex)
	}
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case errcode.Get(err) == errcode.Unavailable:
		return err
	case isDamage(err):
		// A pass that is cancelled, or whose retries are full, resumes at this stripe.
		isDone, failure := s.tryCorrection(ctx, stripeID, correctAll)
		if !isDone && (ctx.Err() != nil || !s.corrections.addRetry(stripeID, failure)) {
			return err
		}
		// After a transient error, the correction has left the file in its format.
		if verified, err := s.verifyFragment(ctx, location, fragmentIndex); err == nil {
			s.upgradeFragment(ctx, diskID, verified)
		}
	case err != nil:
		if s.corrections.addRetry(stripeID, err) {
			return nil
		}
		return err
	default:
		s.upgradeFragment(ctx, diskID, verified)
	}
	size := float64(location.geometry.GetFileSize(s.getFragmentFormat()))
	s.metrics.scrubbedBytes.Add(size)
	return timing.Sleep(ctx, time.Duration(size/bytesPerSecond*float64(time.Second))-time.Since(start))
}
