package fetch

import (
	"bytes"
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/network/peerhealth"
)

func TestProbeTellsASlowLinkFromASlowOrigin(t *testing.T) {
	t.Parallel()
	const size, slowRate, declaredRate = 3 * megabyte, 37500, 125 * megabyte
	for _, isLinkSlow := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			f := newFakeFederation()
			f.addFile(1, "large", size)
			f.protectEntries(t, 32<<20)
			slow, fast := &modelLink{rate: slowRate}, func() *modelLink { return &modelLink{rate: declaredRate} }
			linked := &linkedFederation{f, fast(), slow, fast(), [2]uint64{declaredRate, declaredRate}}
			maxSeconds := 3.0
			if isLinkSlow {
				linked.reader, linked.origin, maxSeconds = slow, fast(), 1.15*size/slowRate
			}
			start := time.Now()
			result := f.fetchWithEngine(t, NewEngine(linked, time.Minute), t.TempDir(), SourceAuto)
			require.NoError(t, result.err)
			require.EqualValues(t, size, result.OriginBytes.Load()+result.DurableBytes.Load())
			require.Equal(t, isLinkSlow, result.DurableBytes.Load() == 0)
			require.Less(t, time.Since(start).Seconds(), maxSeconds)
		})
	}
}

// reorderingFederation receives rate bytes per second from its agent.
type reorderingFederation struct {
	*fakeFederation
	start time.Time
	rate  float64
}

func (f reorderingFederation) GetAgentArrivals(string, string) peerhealth.Arrivals {
	return peerhealth.Arrivals{Size: int64(time.Since(f.start).Seconds() * f.rate), LastTime: time.Now()}
}

func TestOriginThatOnlySendsOutOfOrderKeepsNoBlock(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, start := newFakeFederation(), time.Now()
		f.addFile(1, "large", megabyte)
		f.protectEntries(t, 32<<20)
		f.wrapOrigin = originFaults["silent"]
		result := f.fetchWithEngine(t, NewEngine(reorderingFederation{f, start, 50e3}, testTimeout), t.TempDir(), SourceAuto)
		require.NoError(t, result.err)
		require.EqualValues(t, megabyte, result.DurableBytes.Load())
		require.Less(t, time.Since(start), 2*time.Second)
	})
}

func TestBytesOutOfOrderKeepARequestAliveUpToABound(t *testing.T) {
	t.Parallel()
	for rate, expectsFallback := range map[float64]bool{50e3: false, 10 * megabyte: true} {
		synctest.Test(t, func(t *testing.T) {
			f := newFakeFederation()
			f.addFile(1, "large", megabyte)
			f.protectEntries(t, 32<<20)
			f.wrapOrigin = func(ctx context.Context, getResponse func() []byte) (io.Reader, error) {
				err := timing.Sleep(ctx, 2*maxSilence)
				return bytes.NewReader(getResponse()), err
			}
			engine := NewEngine(reorderingFederation{f, time.Now(), rate}, maxSilence)
			result := f.fetchWithEngine(t, engine, t.TempDir(), SourceAuto)
			require.NoError(t, result.err)
			require.Empty(t, result.failures)
			require.Equal(t, expectsFallback, result.DurableBytes.Load() > 0)
		})
	}
}
