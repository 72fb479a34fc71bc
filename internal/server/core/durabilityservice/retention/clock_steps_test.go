package retention

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
)

func TestClockStepCountsForOneRetentionPeriod(t *testing.T) {
	const step = 365 * 24 * time.Hour
	var history clockHistory
	start := time.Now()
	for _, test := range []struct{ elapsed, offset, expected time.Duration }{
		{0, 0, 0},
		{time.Hour, minClockStep / 2, 0},
		{2 * time.Hour, 0, 0},
		{3 * time.Hour, step, step},
		{2*time.Hour + testRetentionPeriod, step, step},
		{3*time.Hour + testRetentionPeriod, step, 0},
		{4*time.Hour + testRetentionPeriod, 0, 0},
	} {
		now := start.Add(test.elapsed)
		require.Equal(t, test.expected, history.measureStep(now.Add(test.offset).UnixNano(), now, testRetentionPeriod), "after %s", test.elapsed)
	}
}

func TestNothingIsDeletedBecauseTheClocksHaveSteppedForward(t *testing.T) {
	f := newSweepFixture(t)
	// The voters' time was an hour further behind the monotonic clock.
	stepClock := func() {
		f.clockHistory.measureStep(f.replica.GetUnixNanos(), time.Now().Add(time.Hour), testRetentionPeriod)
	}
	time.Sleep(2 * time.Millisecond) // The prune is due 1 ns after its entry.

	stepClock()
	collectionID, err := f.findDueSweep()
	require.NoError(t, err)
	require.Zero(t, collectionID)
	f.clockHistory.samples = nil
	collectionID, err = f.findDueSweep()
	require.NoError(t, err)
	require.Equal(t, f.CollectionID, collectionID)

	require.True(t, f.runSweep())
	stepClock()
	_, err = f.deleteExpiredCopies(f.GetContext())
	require.NoError(t, err)
	require.NotNil(t, f.getCopy())
	f.clockHistory.samples = nil
	_, err = f.deleteExpiredCopies(f.GetContext())
	require.NoError(t, err)
	require.Nil(t, f.getCopy())
}

// measureStepAfterRestart returns the step that a new process with the state of f measures after elapsed, if the voters' time
// has advanced by voterElapsed since the Unix epoch.
func (f *fixture) measureStepAfterRestart(elapsed, voterElapsed time.Duration) time.Duration {
	restarted := NewService(f.Server.Runtime, f.replica, f.callers, f.manifests, nil)
	start := time.Now()
	restarted.clockHistory.measureStep(int64(voterElapsed-elapsed), start, testRetentionPeriod)
	return restarted.clockHistory.measureStep(int64(voterElapsed), start.Add(elapsed), testRetentionPeriod).Round(time.Hour)
}

func TestCoreThatRestartsAfterAClockStepMeasuresIt(t *testing.T) {
	const step = 365 * 24 * time.Hour
	f, start := newFixture(t), time.Now()
	for _, elapsed := range []time.Duration{0, time.Hour} {
		f.clockHistory.measureStep(int64(elapsed), start.Add(elapsed), testRetentionPeriod)
	}
	require.NoError(t, f.saveClockHistory())
	require.Zero(t, f.measureStepAfterRestart(0, time.Hour))
	require.Equal(t, step, f.measureStepAfterRestart(0, time.Hour+step))
	require.Zero(t, f.measureStepAfterRestart(testRetentionPeriod+time.Hour, 2*time.Hour+step+testRetentionPeriod))
}

func TestCoreThatFirstStartsAfterAClockStepMeasuresIt(t *testing.T) {
	const step = 365 * 24 * time.Hour
	f := newSweepFixture(t)
	time.Sleep(2 * time.Millisecond) // The prune is due 1 ns after its entry.
	require.True(t, f.runSweep())

	registry := proto.CloneOf(f.trust.GetRegistry())
	registry.Version, registry.RetentionPeriodNs = registry.Version+1, int64(testRetentionPeriod)
	f.trust.Update(registry)

	// The core of site02 has seen the step.
	peer := f.Federation.NewServer(principal.Principal{Site: "site02", Role: principal.RoleCore, Name: "core"})
	peerService := NewService(peer.Runtime, f.replica, f.callers, f.manifests, nil)
	peerService.clockHistory.measureStep(f.replica.GetUnixNanos()-int64(step), time.Now(), testRetentionPeriod)
	peerService.Register(peer.Runtime)
	peer.Start()

	f.Register(f.Server.Runtime)
	for f.isAwaitingClockHistory.Load() {
		_, err := f.deleteExpiredCopies(f.GetContext())
		require.NoError(t, err)
		f.adoptClockHistory(f.GetContext(), []string{"site01", "site02"}, f.fetchClockHistory)
	}
	_, err := f.deleteExpiredCopies(f.GetContext())
	require.NoError(t, err)
	require.NotNil(t, f.getCopy())
	nowNanos, dueNanos := f.getDeletionTimes()
	require.Equal(t, step, time.Duration(nowNanos-dueNanos).Round(time.Hour))
}

func TestCoreWithoutAClockHistoryAdoptsTheLongest(t *testing.T) {
	newHistory := func(elapsed time.Duration) *pb.ClockHistory {
		return &pb.ClockHistory{Samples: []*pb.ClockSample{{OffsetNs: 1, ElapsedNs: int64(elapsed)}}}
	}
	for name, test := range map[string]struct {
		histories       map[string]*pb.ClockHistory
		isAwaiting      bool
		expectedSamples []clockSample
	}{
		"minority without a history": {map[string]*pb.ClockHistory{"a": {}}, true, nil},
		"majority without a history": {map[string]*pb.ClockHistory{"a": {}, "b": {}}, false, nil},
		"one history":                {map[string]*pb.ClockHistory{"c": newHistory(1)}, false, []clockSample{{1, 1}}},
		"several histories": {
			map[string]*pb.ClockHistory{"a": newHistory(1), "b": newHistory(3), "c": newHistory(2)}, false, []clockSample{{1, 3}},
		},
	} {
		service := &Service{}
		service.isAwaitingClockHistory.Store(true)
		service.adoptClockHistory(t.Context(), []string{"a", "b", "c"}, func(_ context.Context, site string) (*pb.ClockHistory, error) {
			return test.histories[site], nil
		})
		require.Equal(t, test.isAwaiting, service.isAwaitingClockHistory.Load(), name)
		require.Equal(t, test.expectedSamples, service.clockHistory.samples, name)
	}
}
