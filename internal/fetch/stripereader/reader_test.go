package stripereader

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch/stripereader/stripetest"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/network/peerhealth"
)

// The tests run in synctest bubbles, so that hedging does not depend on the machine's load.

var defaultLayout = &pb.Layout{DataGroupCount: 8, DataFragmentCount: 8}

func newPayload(size int) []byte {
	payload := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
	return payload
}

// coverPayload divides size bytes into ranges that are not aligned with cells.
func coverPayload(size int) []Range {
	const rangeSize = 256<<10 + 433
	var ranges []Range
	for offset := 0; offset < size; offset += rangeSize {
		ranges = append(ranges, Range{Offset: uint64(offset), Size: min(rangeSize, size-offset)})
	}
	return ranges
}

// readRanges authenticates by comparison with payload, and returns how often each range was accepted.
func readRanges(reader *Reader, stripe *stripetest.Stripe, payload []byte, ranges []Range) ([]int32, error) {
	counts := make([]int32, len(ranges))
	err := reader.Read(context.Background(), Request{
		Stripe: stripe.Manifest, Ranges: ranges, Open: stripe.Open, IdleTimeout: 10 * time.Second,
		Visit: func(batch *Batch) error {
			for _, rangeIndex := range batch.Indexes {
				if bytes.Equal(batch.GetData(rangeIndex), payload[ranges[rangeIndex].Offset:ranges[rangeIndex].getEnd()]) {
					atomic.AddInt32(&counts[rangeIndex], 1)
				} else {
					batch.Reject(rangeIndex)
				}
			}
			return nil
		},
	})
	return counts, err
}

func requireAllRead(t require.TestingT, reader *Reader, stripe *stripetest.Stripe, payload []byte, ranges []Range) {
	counts, err := readRanges(reader, stripe, payload, ranges)
	require.NoError(t, err)
	for rangeIndex, count := range counts {
		require.EqualValues(t, 1, count, "range %d", rangeIndex)
	}
}

func TestSpanSetMatchesBitmap(t *testing.T) {
	const unit = maxGapSize + 1
	drawSet := func(t *rapid.T, label string) (spanSet, uint16) {
		var set spanSet
		bitmap := rapid.Uint16().Draw(t, label)
		for bit := range uint64(16) {
			if bitmap>>bit&1 == 1 {
				set = set.addSpan(span{bit * unit, (bit + 1) * unit})
			}
		}
		return set, bitmap
	}
	toBitmap := func(set spanSet) (bitmap uint16) {
		for _, next := range set {
			bitmap |= uint16(1<<(next.end/unit) - 1<<(next.start/unit))
		}
		return bitmap
	}
	rapid.Check(t, func(t *rapid.T) {
		left, leftBitmap := drawSet(t, "left")
		right, rightBitmap := drawSet(t, "right")
		require.Equal(t, leftBitmap|rightBitmap, toBitmap(left.uniteSpans(right)))
		require.Equal(t, leftBitmap&^rightBitmap, toBitmap(left.subtractSpans(right)))
	})
}

func TestAnyTwoFaultsAreDecodedAround(t *testing.T) {
	payloads := newPayload(3 << 20)
	rapid.Check(t, func(t *rapid.T) {
		layout := &pb.Layout{DataGroupCount: rapid.Uint32Range(2, 8).Draw(t, "k"), DataFragmentCount: rapid.Uint32Range(1, 8).Draw(t, "r")}
		payload := payloads[:rapid.IntRange(1, len(payloads)).Draw(t, "payloadSize")]
		stripe := stripetest.Encode(1, layout, payload)
		for range 2 {
			stripe.SetFault(stripetest.Fault(rapid.IntRange(0, int(stripetest.Corrupt)).Draw(t, "fault")), rapid.IntRange(0, len(stripe.Groups)-1).Draw(t, "group"))
		}
		var ranges []Range
		for offset := 0; len(ranges) < 40; {
			offset += rapid.IntRange(0, 200_000).Draw(t, "gap")
			if offset >= len(payload) {
				break
			}
			size := min(rapid.IntRange(1, 300_000).Draw(t, "size"), len(payload)-offset)
			ranges, offset = append(ranges, Range{Offset: uint64(offset), Size: size}), offset+size
		}
		rapid.SyncTest(t, func(t *rapid.T) { requireAllRead(t, New(), stripe, payload, ranges) })
	})
}

func TestWholeStripeCostsItsSizeWithEveryPairOfSitesDead(t *testing.T) {
	// The payload has two chunks, and a range that lies in both.
	payload := newPayload(5 << 20)
	stripe := stripetest.Encode(1, defaultLayout, payload)
	for first := range stripe.Groups {
		for second := range first + 1 {
			stripe.RequestedSize.Store(0)
			stripe.SetFault(stripetest.Dead, first, second)
			synctest.Test(t, func(t *testing.T) { requireAllRead(t, New(), stripe, payload, coverPayload(len(payload))) })
			require.EqualValues(t, len(payload), stripe.RequestedSize.Load(), "groups %d and %d", first, second)
			stripe.SetFault(stripetest.Healthy, first, second)
		}
	}
}

func TestManySmallRangesSpanChunks(t *testing.T) {
	payload := newPayload(2 << 20)
	stripe := stripetest.Encode(1, &pb.Layout{DataGroupCount: 2, DataFragmentCount: 1}, payload)
	stripe.SetFault(stripetest.Corrupt, 0)
	var ranges []Range
	for offset := 0; offset+331 <= len(payload); offset += 331 {
		ranges = append(ranges, Range{Offset: uint64(offset), Size: 331})
	}
	synctest.Test(t, func(t *testing.T) { requireAllRead(t, New(), stripe, payload, ranges) })
}

// newRunStripe returns a stripe and ranges that form 36 chunks, which are two runs.
func newRunStripe() (*stripetest.Stripe, []byte, []Range) {
	const rangeSize = 255
	payload := newPayload(36 * (256 << 10))
	var ranges []Range
	for offset := 0; offset < len(payload); offset += rangeSize {
		ranges = append(ranges, Range{Offset: uint64(offset), Size: min(rangeSize, len(payload)-offset)})
	}
	return stripetest.Encode(1, &pb.Layout{DataGroupCount: 4, DataFragmentCount: 1}, payload), payload, ranges
}

func TestRunMakesOneRequestToEachStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stripe, payload, ranges := newRunStripe()
		for _, unavailableCount := range []int{0, 1, 2} {
			for _, group := range stripe.Manifest.Groups[:unavailableCount] {
				group.Unavailable = true
			}
			requireAllRead(t, New(), stripe, payload, ranges)
			require.EqualValues(t, 2*4, stripe.RequestCount.Swap(0))
			require.EqualValues(t, len(payload), stripe.RequestedSize.Swap(0))
		}
	})
}

func TestRunSurvivesAnyTwoFaults(t *testing.T) {
	for first := stripetest.Dead; first <= stripetest.Corrupt; first++ {
		for second := stripetest.Healthy; second <= first; second++ {
			synctest.Test(t, func(t *testing.T) {
				stripe, payload, ranges := newRunStripe()
				stripe.SetFault(first, 1)
				stripe.SetFault(second, 3)
				start := time.Now()
				requireAllRead(t, New(), stripe, payload, ranges)
				if first != stripetest.Corrupt {
					require.Less(t, time.Since(start), 2*peerhealth.InitialHedgeDelay, "faults %d and %d", first, second)
				}
			})
		}
	}
}

// pacedBody delivers one cell for each cellDuration.
type pacedBody struct {
	io.ReadCloser
	cellDuration time.Duration
}

func (b pacedBody) Read(buffer []byte) (int, error) {
	time.Sleep(b.cellDuration)
	return b.ReadCloser.Read(buffer[:min(len(buffer), erasure.MaxCellSize)])
}

// No single section of the slow store takes slowMargin longer than the others.
func TestStreamThatFallsBehindIsReplaced(t *testing.T) {
	const rowCount, fastDuration, slowDuration = maxRunChunkCount, 5 * time.Millisecond, 100 * time.Millisecond
	payload := newPayload(rowCount * 4 * erasure.MaxCellSize)
	stripe := stripetest.Encode(1, &pb.Layout{DataGroupCount: 4, DataFragmentCount: 1}, payload)
	var ranges []Range
	for offset := 0; offset < len(payload); offset += 256 {
		ranges = append(ranges, Range{Offset: uint64(offset), Size: 256})
	}
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		require.NoError(t, New().Read(t.Context(), Request{
			Stripe: stripe.Manifest, Ranges: ranges, IdleTimeout: time.Minute, Visit: func(*Batch) error { return nil },
			Open: func(ctx context.Context, groupIndex int, ranges []*pb.ByteRange) (io.ReadCloser, error) {
				body, err := stripe.Open(ctx, groupIndex, ranges)
				if groupIndex == 2 {
					return pacedBody{body, slowDuration}, err
				}
				return pacedBody{body, fastDuration}, err
			},
		}))
		require.Less(t, time.Since(start), rowCount*slowDuration/4)
		time.Sleep(slowDuration) // The abandoned read ends.
	})
}

func TestSmallRangeReadsOnlyItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		payload, ranges := newPayload(8<<20), []Range{{Offset: 4<<20 + 100, Size: 4096}}
		stripe := stripetest.Encode(1, defaultLayout, payload)
		stripe.SetFault(stripetest.Dead, 3, 4)
		requireAllRead(t, New(), stripe, payload, ranges)
		require.EqualValues(t, 4096, stripe.RequestedSize.Swap(0))

		stripe.SetFault(stripetest.Healthy, 3)
		stripe.SetFault(stripetest.Dead, 0)
		requireAllRead(t, New(), stripe, payload, ranges)
		require.EqualValues(t, 8*4096, stripe.RequestedSize.Load())
	})
}

func TestSlowAndSilentStoresDelayOnlyTheFirstRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		payload, reader := newPayload(4<<20), New()
		stripe := stripetest.Encode(1, defaultLayout, payload)
		stripe.SetFault(stripetest.Slow, 1)
		stripe.SetFault(stripetest.Silent, 5)
		start := time.Now()
		requireAllRead(t, reader, stripe, payload, coverPayload(len(payload)))
		require.Less(t, time.Since(start), time.Second)
		start = time.Now()
		requireAllRead(t, reader, stripe, payload, coverPayload(len(payload)))
		require.Zero(t, time.Since(start))
	})
}

func TestBeyondToleranceDeliversWhatSurvives(t *testing.T) {
	payload := newPayload(4 << 20)
	const sliceSize = 512 << 10
	ranges := []Range{{Offset: 10, Size: 100}, {Offset: 3*sliceSize - 50, Size: 100}, {Offset: 5 * sliceSize, Size: 100}}
	for fault, expected := range map[stripetest.Fault]errcode.Code{
		stripetest.Dead: errcode.Unavailable, stripetest.Silent: errcode.Unavailable,
		stripetest.Corrupt: errcode.Corrupt, stripetest.Denying: errcode.Denied,
	} {
		synctest.Test(t, func(t *testing.T) {
			stripe := stripetest.Encode(1, defaultLayout, payload)
			stripe.SetFault(fault, 0, 1, 2)
			counts, err := readRanges(New(), stripe, payload, ranges)
			require.Equal(t, expected, errcode.Get(err), "%v", err)
			require.Equal(t, []int32{0, 0, 1}, counts)
		})
	}
}

func TestVisitErrorEndsTheReadAndFreesTheBounds(t *testing.T) {
	payload, reader, expected := newPayload(5<<20), New(), errors.New("disk full")
	stripe := stripetest.Encode(1, defaultLayout, payload)
	err := reader.Read(t.Context(), Request{
		Stripe: stripe.Manifest, Ranges: coverPayload(len(payload)), Open: stripe.Open, IdleTimeout: time.Minute,
		Visit: func(*Batch) error { return expected },
	})
	require.ErrorIs(t, err, expected)
	share, err := reader.window.Acquire(t.Context(), math.MaxInt64)
	require.NoError(t, err)
	share.Release()
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	payload := newPayload(1000)
	stripe := stripetest.Encode(1, defaultLayout, payload)
	for _, ranges := range [][]Range{{{0, 0}}, {{999, 2}}, {{0, 10}, {9, 10}}, {{1<<64 - 1, 2}}} {
		_, err := readRanges(New(), stripe, payload, ranges)
		require.ErrorContains(t, err, "empty or outside")
	}
	stripe.Manifest.FormatVersion = erasure.MaxStripeFormatVersion + 1
	_, err := readRanges(New(), stripe, payload, []Range{{0, 1}})
	require.ErrorContains(t, err, "version")
}

func TestOrderedReadDoesNotWaitForTheLongRunsOfOthers(t *testing.T) {
	payload := newPayload(maxShortRunWeight + 5<<20)
	stripe := stripetest.Encode(1, defaultLayout, payload)
	synctest.Test(t, func(t *testing.T) {
		reader, ranges := New(), coverPayload(len(payload))
		require.True(t, reader.longRuns.TryAcquire(maxLongRunCount))
		var admissionCount, correctCount atomic.Int32
		require.NoError(t, reader.Read(t.Context(), Request{
			Stripe: stripe.Manifest, Ranges: ranges, Open: stripe.Open, IdleTimeout: 10 * time.Second,
			ReportAdmission: func() { admissionCount.Add(1) },
			Visit: func(batch *Batch) error {
				for _, rangeIndex := range batch.Indexes {
					if bytes.Equal(batch.GetData(rangeIndex), payload[ranges[rangeIndex].Offset:ranges[rangeIndex].getEnd()]) {
						correctCount.Add(1)
					}
				}
				return nil
			},
		}))
		require.EqualValues(t, 1, admissionCount.Load())
		require.EqualValues(t, len(ranges), correctCount.Load())
	})
}
