package fetch

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/network/origin"
)

const (
	megabyte       = 1e6
	requestLatency = 150 * time.Millisecond
)

// modelLink carries rate bytes per second until changeTime, and then laterRate. It is silent at rate 0.
type modelLink struct {
	rate, laterRate float64
	changeTime      time.Duration

	mutex sync.Mutex
	// start is set by the test, and freeTime is the end of the reserved time.
	start, freeTime time.Time
}

func (l *modelLink) getRate() float64 {
	if l.changeTime > 0 && time.Since(l.start) >= l.changeTime {
		return l.laterRate
	}
	return l.rate
}

// reserveTime returns the wait until size more bytes have crossed.
func (l *modelLink) reserveTime(size int) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.getRate() == 0 {
		return time.Hour
	}
	l.freeTime = time.Now().Add(max(time.Until(l.freeTime), 0) + time.Duration(float64(size)/l.getRate()*float64(time.Second)))
	return time.Until(l.freeTime)
}

// linkedFederation sends each response over its source's link and the reader's.
type linkedFederation struct {
	*fakeFederation
	reader, origin, stores *modelLink
	// declaredRates are those of the reader and of the origin.
	declaredRates [2]uint64
}

type linkedBody struct {
	io.ReadCloser
	ctx            context.Context
	source, reader *modelLink
}

func (b linkedBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer[:min(len(buffer), 32<<10, int(min(b.source.getRate(), b.reader.getRate())/100)+1)])
	if sleepErr := timing.Sleep(b.ctx, max(b.source.reserveTime(size), b.reader.reserveTime(size))); sleepErr != nil {
		return 0, sleepErr
	}
	return size, err
}

func (f *linkedFederation) GetLinkRates(string) (readerRate, siteRate uint64) {
	return f.declaredRates[0], f.declaredRates[1]
}

func (f *linkedFederation) OpenOrigin(
	ctx context.Context, collection *pb.Collection, failureCount int, request *pb.ReadOriginRequest,
) (io.ReadCloser, error) {
	if err := timing.Sleep(ctx, requestLatency); err != nil {
		return nil, err
	}
	body, err := f.fakeFederation.OpenOrigin(ctx, collection, failureCount, request)
	return linkedBody{body, ctx, f.origin, f.reader}, err
}

func (f *linkedFederation) OpenGroup(ctx context.Context, group *pb.Group, request *pb.ReadGroupRequest) (io.ReadCloser, error) {
	if err := timing.Sleep(ctx, requestLatency); err != nil {
		return nil, err
	}
	body, err := f.fakeFederation.OpenGroup(ctx, group, request)
	return linkedBody{body, ctx, f.stores, f.reader}, err
}

func TestSourcesAreDividedByTheirRates(t *testing.T) {
	t.Parallel()
	const size, linkRate = 100 * megabyte, 10 * megabyte
	f := newFakeFederation()
	f.addFile(1, "large", size)
	for i := range 100 {
		f.addFile(1, fmt.Sprintf("small%03d", i), 37*i)
	}
	f.protectEntries(t, 32<<20)
	newLink := func(rate float64) *modelLink { return &modelLink{rate: rate} }
	newFailingLink := func(rate, laterRate float64) *modelLink {
		return &modelLink{rate: rate, laterRate: laterRate, changeTime: 4 * time.Second}
	}
	for name, test := range map[string]struct {
		origin, stores *modelLink
		declaredRates  [2]uint64
		// idealSeconds is the time at the rates of the links, and maxLossSeconds what a transfer may add.
		idealSeconds, maxLossSeconds float64
		// minOriginShare is 1 if no key or fragment may be requested.
		minOriginShare float64
	}{
		"fast origin":           {newLink(linkRate), newLink(linkRate), [2]uint64{linkRate, linkRate}, 10, 0.3, 1},
		"declared slow origin":  {newLink(megabyte), newLink(4 * linkRate), [2]uint64{linkRate, megabyte}, 10, 1.1, 0.02},
		"busy origin":           {newLink(megabyte), newLink(4 * linkRate), [2]uint64{linkRate, linkRate}, 10, 2, 0.02},
		"both at half the link": {newLink(4 * megabyte), newLink(4 * megabyte), [2]uint64{linkRate, linkRate}, 12.5, 2, 0.4},
		"slower stores":         {newLink(4 * megabyte), newLink(megabyte), [2]uint64{linkRate, linkRate}, 20, 3.5, 0.7},
		"origin crawls":         {newFailingLink(linkRate, 10e3), newLink(4 * linkRate), [2]uint64{linkRate, linkRate}, 10, 2, 0.3},
		"origin stops":          {newFailingLink(linkRate, 0), newLink(4 * linkRate), [2]uint64{linkRate, linkRate}, 10, 2, 0.3},
		// The origin also repeats the incomplete rows. It would take 25 s alone.
		"stores crawl":        {newLink(4 * megabyte), newFailingLink(6*megabyte, 10e3), [2]uint64{linkRate, 4 * megabyte}, 19, 4.5, 0.7},
		"stores stop":         {newLink(4 * megabyte), newFailingLink(6*megabyte, 0), [2]uint64{linkRate, 4 * megabyte}, 19, 4.5, 0.7},
		"stores never send":   {newLink(4 * megabyte), newLink(0), [2]uint64{linkRate, linkRate}, 25, 2, 0.999},
		"link below declared": {newLink(linkRate), newLink(linkRate), [2]uint64{10 * linkRate, 10 * linkRate}, 10, 3, 0.5},
	} {
		for _, isOrdered := range []bool{false, true} {
			// The cases take seconds each. Format 1 and ordered reads differ only in how they read a run.
			if (isOrdered || !usesBlobs(t)) && name != "origin crawls" && (name != "stores stop" || !usesBlobs(t)) {
				continue
			}
			t.Run(fmt.Sprintf("%s, isOrdered=%t", name, isOrdered), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					start := time.Now()
					f.callCounts, test.origin.start, test.stores.start = map[string]int{}, start, start
					test.origin.freeTime, test.stores.freeTime = start, start
					engine := NewEngine(&linkedFederation{f, newLink(linkRate), test.origin, test.stores, test.declaredRates}, testTimeout)
					if isOrdered {
						writtenSize, err := engine.ReadRange(t.Context(), resolveFile(t, engine, "large"), SourceAuto, 0, math.MaxUint64,
							&checkingWriter{expected: f.data["large"]})
						require.NoError(t, err)
						require.EqualValues(t, size, writtenSize)
					} else {
						result := f.fetchWithEngine(t, engine, t.TempDir(), SourceAuto)
						require.NoError(t, result.err)
						require.Empty(t, result.failures)
						counters := result.Counters
						require.Equal(t, counters.TotalBytes.Load(), counters.OriginBytes.Load()+counters.DurableBytes.Load(),
							"a block was delivered twice")
						require.GreaterOrEqual(t, float64(counters.OriginBytes.Load())/float64(counters.TotalBytes.Load()), test.minOriginShare)
					}
					t.Logf("%.2f s lost", time.Since(start).Seconds()-test.idealSeconds)
					require.Less(t, time.Since(start).Seconds(), test.idealSeconds+test.maxLossSeconds)
					if test.minOriginShare == 1 {
						require.Zero(t, f.callCounts["seeds"]+f.callCounts["keys"]+f.callCounts["group"])
					}
				})
			})
		}
	}
}

type slowSink struct{ sink }

func (s slowSink) WriteBlock(blockIndex uint64, data []byte) error {
	time.Sleep(time.Second)
	return s.sink.WriteBlock(blockIndex, data)
}

func TestSlowDiskAndSourceOriginNeedNoFragments(t *testing.T) {
	t.Parallel()
	for _, source := range []Source{SourceAuto, SourceOrigin} {
		synctest.Test(t, func(t *testing.T) {
			f := newFakeFederation()
			f.addFile(1, "large", 64*content.BlockSize)
			f.protectEntries(t, 32<<20)
			linked := &linkedFederation{fakeFederation: f, reader: &modelLink{rate: 1e9}, origin: &modelLink{rate: 1e9}, stores: &modelLink{rate: 1e9}}
			engine := NewEngine(linked, testTimeout)
			if source == SourceAuto {
				engine.wrapSink = func(next sink) sink { return slowSink{next} }
			} else {
				linked.origin.rate = megabyte
			}
			result := f.fetchWithEngine(t, engine, t.TempDir(), source)
			require.NoError(t, result.err)
			require.EqualValues(t, 64*content.BlockSize, result.OriginBytes.Load())
			require.Zero(t, f.callCounts["seeds"]+f.callCounts["group"])
		})
	}
}

// sharedFederation has an origin that reports siteCount readers.
type sharedFederation struct {
	*linkedFederation
	siteCount      int
	firstGroupTime atomic.Pointer[time.Time]
}

func (f *sharedFederation) OpenOrigin(
	ctx context.Context, collection *pb.Collection, failureCount int, request *pb.ReadOriginRequest,
) (io.ReadCloser, error) {
	var load origin.Load
	for i := range f.siteCount {
		load.AddRequest(fmt.Sprint(i), request)
	}
	var prefix bytes.Buffer
	_ = load.WriteSiteCount(&prefix, request) // A buffer does not fail.
	body, err := f.linkedFederation.OpenOrigin(ctx, collection, failureCount, request)
	return io.NopCloser(io.MultiReader(&prefix, body)), err
}

func (f *sharedFederation) OpenGroup(ctx context.Context, group *pb.Group, request *pb.ReadGroupRequest) (io.ReadCloser, error) {
	f.firstGroupTime.CompareAndSwap(nil, new(time.Now()))
	return f.linkedFederation.OpenGroup(ctx, group, request)
}

func TestReadersOfABusyOriginAddFragmentsAtItsFirstByte(t *testing.T) {
	t.Parallel()
	const linkRate = 10 * megabyte
	for siteCount, isEarly := range map[int]bool{2: false, 10: true} {
		synctest.Test(t, func(t *testing.T) {
			f, start := newFakeFederation(), time.Now()
			f.addFile(1, "large", 10*megabyte)
			f.protectEntries(t, 32<<20)
			shared := &sharedFederation{siteCount: siteCount, linkedFederation: &linkedFederation{
				f, &modelLink{rate: linkRate}, &modelLink{rate: megabyte}, &modelLink{rate: linkRate}, [2]uint64{linkRate, linkRate},
			}}
			result := f.fetchWithEngine(t, NewEngine(shared, testTimeout), t.TempDir(), SourceAuto)
			require.NoError(t, result.err)
			require.Empty(t, result.failures)
			require.Equal(t, isEarly, shared.firstGroupTime.Load().Sub(start) == requestLatency)
		})
	}
}
