// Package scrub verifies every byte of each disk periodically, and resumes after a restart.
package scrub

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/server/store/correction"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/fragment"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
)

const (
	// minScrubBytesPerSecond is a tenth of a hard disk, or 20 TB in 14 days.
	minScrubBytesPerSecond = 16 << 20
	// scrubIntervalShare is the part of the scrub interval that a pass is paced to take at most.
	scrubIntervalShare = 0.8
	// GracePeriod keeps a restart, or a short interval, from raising a warning.
	GracePeriod       = 10 * time.Minute
	scrubStateName    = "disk-scrubs"
	scrubPollInterval = time.Second
	scrubSaveInterval = time.Minute
)

// State is the progress of one disk. It survives restarts, so that a pass of two weeks completes.
type State struct {
	PassStart time.Time `json:"pass_start"`
	IsRunning bool      `json:"is_running"`
	// LastStripeID is the last stripe that the running pass has verified.
	LastStripeID  uint64 `json:"last_stripe_id"`
	VerifiedBytes uint64 `json:"verified_bytes,omitempty"`
	// LastEnd is that of the last complete pass.
	LastEnd time.Time `json:"last_end"`
	// AddsTrailers is set if new fragments had trailers when the pass started, and it has skipped no file for the pledge.
	AddsTrailers bool `json:"adds_trailers,omitempty"`
}

// Scrubber reads every fragment of each disk once in each interval.
type Scrubber struct {
	disks         *disk.Set
	views         *fragment.ViewSource
	corrector     *correction.Corrector
	state         *statedir.Store
	logger        *slog.Logger
	scrubbedBytes prometheus.Counter
	trailerRoom   trailerRoom
	interval      time.Duration
	mutex         sync.Mutex
	states        map[uint64]State // by disk ID
}

// NewScrubber resumes the passes and the corrections that were pending when the store stopped.
func NewScrubber(runtime *node.Runtime, disks *disk.Set, views *fragment.ViewSource, corrector *correction.Corrector) *Scrubber {
	s := &Scrubber{
		disks: disks, views: views, corrector: corrector, state: runtime.State, logger: runtime.Logger,
		interval: runtime.Config.GetScrubInterval(), trailerRoom: trailerRoom{lock: semaphore.NewWeighted(1)},
		scrubbedBytes: promauto.With(runtime.Metrics).NewCounter(prometheus.CounterOpts{
			Name: "fedstore_store_scrubbed_bytes_total", Help: "Fragment bytes that scrubs have covered.",
		}),
	}
	s.states = s.loadScrubStates()
	if err := corrector.LoadCorrections(); err != nil {
		s.logger.Warn("the pending corrections are unreadable; all disks are scrubbed again", "error", err)
		clear(s.states)
		if correction.SaveState(s.state, s.logger, scrubStateName, s.states) {
			corrector.ReplaceStateFile()
		}
	}
	return s
}

func (s *Scrubber) getStates() map[uint64]State {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.states)
}

func (s *Scrubber) SetState(diskID uint64, state State) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.states[diskID] = state
}

// GetLastEnd returns the oldest end of a last pass among the working disks, which is zero if one has never had a pass.
func (s *Scrubber) GetLastEnd() time.Time {
	disks, states := s.disks.ListWritable(), s.getStates()
	var ends []time.Time
	for diskID := range disks {
		ends = append(ends, states[diskID].LastEnd)
	}
	if len(ends) == 0 {
		return time.Time{}
	}
	return slices.MinFunc(ends, time.Time.Compare)
}

func (s *Scrubber) ListWarnings(now time.Time) (warnings []*pb.Warning) {
	disks, states := s.disks.ListWritable(), s.getStates()
	for _, diskID := range slices.Sorted(maps.Keys(disks)) {
		state := states[diskID]
		if age := now.Sub(state.PassStart); !state.PassStart.IsZero() && age > s.interval+GracePeriod {
			warnings = append(warnings, &pb.Warning{Kind: "scrub_overdue", Message: fmt.Sprintf(
				"the scrub of disk %q is overdue: the last pass started %s ago, and scrub_interval is %s",
				disks[diskID].Path, age.Round(time.Minute), s.interval)})
		}
	}
	return warnings
}

// loadScrubStates returns no state for a disk whose record is lost, so that its pass starts at once.
func (s *Scrubber) loadScrubStates() map[uint64]State {
	var loaded map[uint64]State
	encoded, err := s.state.Read(scrubStateName)
	if err == nil {
		err = json.Unmarshal(encoded, &loaded)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("the scrub positions are unreadable; all disks are scrubbed again", "error", err)
	}
	if err != nil || loaded == nil {
		return map[uint64]State{}
	}
	return loaded
}

// RunScrubs starts a pass over each disk every scrub interval. The disks do not wait for each other.
func (s *Scrubber) RunScrubs(ctx context.Context) {
	if s.views.WaitUntilReady(ctx) != nil {
		return
	}
	var passes sync.WaitGroup
	var runningDiskIDs sync.Map
	saved, lastSave := s.getStates(), time.Now()
	for range timing.Repeat(ctx, scrubPollInterval, timing.Immediately) {
		for diskID := range s.disks.ListWritable() {
			if _, isRunning := runningDiskIDs.LoadOrStore(diskID, true); !isRunning {
				passes.Go(func() {
					defer runningDiskIDs.Delete(diskID)
					if s.ScrubDiskIfDue(ctx, diskID) != nil {
						_ = timing.Sleep(ctx, correction.RetryDelay)
					}
				})
			}
		}
		states := s.getStates()
		// No position is saved before the damage that precedes it.
		if !s.corrector.SaveCorrections() {
			continue
		}
		isSamePass := func(a, b State) bool { return a.PassStart.Equal(b.PassStart) && a.IsRunning == b.IsRunning }
		if !maps.EqualFunc(states, saved, isSamePass) ||
			time.Since(lastSave) > scrubSaveInterval && !maps.Equal(states, saved) {
			saved, lastSave = states, time.Now()
			correction.SaveState(s.state, s.logger, scrubStateName, states)
		}
	}
	passes.Wait()
	if states := s.getStates(); s.corrector.SaveCorrections() && !maps.Equal(states, saved) {
		correction.SaveState(s.state, s.logger, scrubStateName, states)
	}
}

// ScrubDiskIfDue continues the disk's pass, or starts one. After an error the pass resumes where it stopped.
func (s *Scrubber) ScrubDiskIfDue(ctx context.Context, diskID uint64) error {
	if s.isPaused() {
		return nil
	}
	state := s.getStates()[diskID]
	age, addsTrailers := time.Since(state.PassStart.Round(0)), s.views.GetFragmentFormat() == erasure.FragmentFormatWithTrailer
	// A start in the future was recorded with a wrong clock.
	if age < 0 || !state.IsRunning && (age >= s.interval || !state.AddsTrailers && s.mayAddTrailers(ctx)) {
		state = State{PassStart: time.Now(), IsRunning: true, LastEnd: state.LastEnd, AddsTrailers: addsTrailers}
	}
	for state.IsRunning {
		s.SetState(diskID, state)
		page, err := s.views.ListGroups(ctx, state.LastStripeID)
		if err != nil {
			return err
		}
		defaultRate := max(minScrubBytesPerSecond, float64(s.getUsedBytes(diskID))/(scrubIntervalShare*s.interval.Seconds()))
		for _, group := range page {
			if s.isPaused() {
				return nil
			}
			if err := s.scrubFragment(ctx, diskID, group, cmp.Or(float64(s.getSettings().GetScrubBytesPerSecond()), defaultRate), &state); err != nil {
				return err
			}
			state.LastStripeID = group.GetStripe().GetId()
			s.SetState(diskID, state)
		}
		if len(page) == 0 {
			state.IsRunning, state.LastEnd = false, time.Now()
			s.SetState(diskID, state)
		}
	}
	return nil
}

func (s *Scrubber) getSettings() *pb.MaintenanceSettings {
	return s.views.Trust.GetSite(s.views.Principal.Site).GetMaintenance()
}

func (s *Scrubber) isPaused() bool {
	return time.Now().UnixNano() < s.getSettings().GetScrubPauseEndNs()
}

func (s *Scrubber) getUsedBytes(diskID uint64) uint64 {
	for _, report := range s.disks.GetReports() {
		if report.GetId() == diskID {
			return report.GetCapacityBytes() - min(report.GetFreeBytes(), report.GetCapacityBytes())
		}
	}
	return 0
}

// GetProgress returns the part of the disk's used bytes that its running pass has verified, or nil.
func (s *Scrubber) GetProgress(diskID uint64) *float64 {
	state := s.getStates()[diskID]
	if !state.IsRunning {
		return nil
	}
	return new(min(float64(state.VerifiedBytes)/float64(max(s.getUsedBytes(diskID), 1)), 1))
}

// scrubFragment verifies the group's fragment on the disk, if it has one. A fragment that cannot be verified
// or corrected is left to the retries, so that it does not stop the pass.
func (s *Scrubber) scrubFragment(ctx context.Context, diskID uint64, group *pb.StoreGroup, bytesPerSecond float64, state *State) error {
	stripeID, fragmentIndex := group.GetStripe().GetId(), fragment.FindIndex(group.GetGroup(), diskID)
	if fragmentIndex < 0 {
		return nil
	}
	start := time.Now()
	location, err := fragment.NewLocation(group.GetStripe(), int(group.GetGroupIndex()), group.GetGroup())
	var verified *fragment.Verified
	if err == nil {
		verified, err = fragment.Verify(ctx, s.disks, location, fragmentIndex)
	}
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case errcode.Get(err) == errcode.Unavailable:
		return err
	case disk.IsDamage(err):
		// A pass that is cancelled, or whose retries are full, resumes at this stripe.
		isDone, failure := s.corrector.TryCorrection(ctx, stripeID, correction.CorrectAll)
		if !isDone && (ctx.Err() != nil || !s.corrector.AddRetry(stripeID, failure)) {
			return err
		}
		// After a transient error, the correction has left the file in its format.
		if verified, err := fragment.Verify(ctx, s.disks, location, fragmentIndex); err == nil {
			s.upgradeFragment(ctx, diskID, verified, state)
		}
	case err != nil:
		if s.corrector.AddRetry(stripeID, err) {
			return nil
		}
		return err
	default:
		s.upgradeFragment(ctx, diskID, verified, state)
	}
	size := float64(location.Geometry.GetFileSize(s.views.GetFragmentFormat()))
	s.scrubbedBytes.Add(size)
	state.VerifiedBytes += uint64(size)
	return timing.Sleep(ctx, time.Duration(size/bytesPerSecond*float64(time.Second))-time.Since(start))
}
